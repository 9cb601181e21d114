# Bug 355: revoking an admin freed the name of a title that was withdrawn and lost

**Found by** a tester of the commands.

**How it showed.** An admin published and withdrew a title, a restore lost both, and she was later revoked. After a second restore, without her folder, the name took other bytes.

**Cause.** A takeover learned the bytes of lost titles from the advice of `restore`. That has only the titles that should be published again, and only a limited number of them.

**Fix.** The standing of a title that is not listed now carries its binding, and the fleet's subjects include every lost title. A takeover copies those and no longer reads the advice. No stored format changes.

**Test.** `records::a_takeover_keeps_the_names_of_lost_titles_whether_or_not_they_were_withdrawn` replaces the test that asserted the bug, and fails on a program from before the fix.
