# Bug 1004: a studio was told that another had published its file

**Found by** a reading of the manual's limits.

**How it showed.** `publish` said that only the operator could publish those bytes. So two studios could not both ship one library either.

**Cause.** That refusal was the first guard against listing another's title by its hash. A proof of all the bytes has since taken its place.

**Fix.** The refusal is gone, and the proof decides.

**Still open.** Such a publish sends nothing, which a studio can notice. Making the command send the file anyway would hide nothing from one that leaves the upload out. Each edge would have to act out a whole upload, its spread and its precoding, at their usual speeds, or keep a store for each studio. Neither was built.

**Cost.** None.

**Tests.** `a_file_that_another_has_listed_is_published_by_one_who_has_all_of_it` replaces the check of the old refusal. It also shows that one wrong byte is refused. `it_cannot_tell_that_the_edges_hold_a_file_of_anothers` now counts the bytes that are sent, and is still expected to fail.

**A later attempt.** A studio's `publish` was made to send the whole file to one edge in every case. That passed the test, and hid nothing. With three edges and 32 MiB, six publishes of new files took 0.94 to 1.51 s, and six of files that another had published took 0.71 to 0.85 s. The time alone told all twelve apart, since the edges neither spread nor precode the file again. The change was dropped. A store for each studio would put the studio in an object's identity, which the history, relays and consoles of 0.5 all read.

**Mended in 0.7.** See [Keeping studios apart](../keeping-studios-apart.md).
