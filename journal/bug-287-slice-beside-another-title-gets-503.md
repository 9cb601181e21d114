# Bug 287: A slice gets 503 while another title downloads

Found by the tester of the third fixes to the gateway. It is open, and is what the fix of [bug 280](bug-280-slice-waited-twice.md) left.

**How it shows.** On a line of 20 Mbit/s, a gateway downloads one title while four clients read another through nginx's slices. A slice gets 503, and nginx cuts its client off, in seven runs of seven.
One run with one client passed. In one run, eight clients of one title on 4 Mbit/s got a 503 too. The error's text can wrongly blame the edge for having no block to spare.

**Likely cause.** It was read in the code, and not proved. The budget for hurried blocks runs out, and the other title joins its channels again. A late slice pauses only its own title's channels.

**Fix.** None has been tried.

**Test.** `tests/known-issues/clients/slices-beside-another-title-get-503.py` is expected to fail.
