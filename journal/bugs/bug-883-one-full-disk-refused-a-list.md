# Bug 883: one full disk and a busy voter got a list of bans refused

**Found by** `an_edge_whose_disk_is_full_says_so_until_it_has_room`, in CI. The fix for [bug 902](bug-902-list-fills-the-disks.md) caused it.

**How it showed.** With one of three disks full, `revoke` of a long list stopped part-way for lack of room. A second voter had stopped answering for a moment.

**Cause.** A voter's disk stopped counting after a few seconds of silence, which a busy edge or an election can bring.

**Fix.** It counts, as it was last reported, until the voter has been silent for 30 s.

**Cost.** For those 30 s after a voter has really died, a list can fill a disk that the majority then needs.

**Test.** `a_large_edit_is_refused_only_while_most_voters_lack_the_disk_for_it`.
