# Bug 1007: four faults of publishing that stay open

**Found by** readings of the manual and the journal. Each has a test that is expected to fail, which the README names.

**`publish` needs most of the edges that keep titles.** No fix is possible while a confirmed title must outlast the loss of any minority of them. If it is on half of them or fewer, and all of those lose their disks, it is gone. With 8 of 24 edges up, that is a third of the disks. With one of two up, it is one disk of the fleet's three. The archive and an edge that only votes keep no titles, so neither can make up the number. The command fails and loses nothing, and it works once the dead edges are removed.

**A build that 0.5 withdrew or lost can't come back without its bases.** Its name is bound to the hash of its index, and 0.5 kept no copy of that. The index holds each base's ID, which is a hash of that base's files, so nothing can make it again without them. It comes back once its bases have been published again. `publish` now says so, before it uploads anything.

**A launched build that is lost in a restore returns held.** An edge's copy of the history does not say how much of it was confirmed. So a launch that players saw looks the same as one that waited for the archive and was never made. Releasing both would bring back bug 953, in which a held build went out though no branch had moved. Edges could sync the confirmed slot after each entry, at the cost of a second write. That was not built, since the branch has to be set again in any case, and that releases the build.

**A second admin's `publish` makes no patches if a word follows the version.** Only the fleet's own folder knows whether `kestrel-41` is a studio, and a wrong guess names one studio's private build in another's index. A list in the admin's folder would go stale with the next `issue-studio`, which needs no running fleet. A list in the history could be lost in a restore. Refusing new studios with such names would close the gap, but costs more than the `--from` that the command advises. None was built.
