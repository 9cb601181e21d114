# Bug 2105: an update emptied the preload of a linked copy

**Found by** the tester of clients.

**How it showed.** Two folders' preloads were one file with two names. To update one punched 65 MiB out of the other's, which then had to be downloaded again.

**Cause.** Frames were punched out of a stored title as they were applied, with no look at its other names.

**Fix.** A title with another name is not punched, and the budget counts on none of its room.

**Test.** `tests/regressions/clients/update-empties-the-preload-of-a-linked-copy.py`.
