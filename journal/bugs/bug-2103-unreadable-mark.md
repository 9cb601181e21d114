# Bug 2103: an unreadable mark stopped every preload

**Found by** the tester of clients.

**How it showed.** One bad sector in the few bytes of a preload's mark failed each later preload with an I/O error.

**Cause.** The mark was written over the old one, so Linux first read that page. Bug 1303 was the same mistake in another file.

**Fix.** A mark that can't be read is removed before it is written.

**Test.** `tests/regressions/clients/unreadable-mark-stops-every-preload.py`.
