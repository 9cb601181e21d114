# Bug 837: an interrupted list of revocations left no warning

**Found by** the tester who ran earlier cases again.

**How it showed.** A killed `unrevoke` left 119,776 of 300,000 consoles revoked, and `status` was quiet. Version 0.4 had warned.

**Cause.** Only the command knew that its parts belong together, and the folders' records went with the old log.

**Fix.** Each part but the last says how many consoles are left and which is last. The leader puts that in the entry's appendix, which 0.5 skips. The list counts as unfinished until a later edit names that console. A hash of the list was the first idea, but the warning would then outlast a rerun with the next day's longer list.

**Cost.** The fleet can't tell a command that is running from one that was killed, so the warning shows during both. Up to 16 lists are remembered.

**Test.** `a_list_is_unfinished_until_an_edit_names_its_last_console`, and `tests/known-issues/clients/interrupted-list-gives-no-warning.py`.
