# Bug 831: an archive moved to a folder that was named like a server

**Found by** the tester of a new user's first steps.

**How it showed.** `seed-archive --archive HOST:PORT` made a local folder, closed the live archive and exited 0.

**Cause.** Any text without `://` was a folder.

**Fix.** A relative path is refused if its first part has a colon, is an IP address or is `~`, and so is a server that nobody could reach. The check is on what the operator types, so stored configs still open.

**Cost.** Such a folder needs `./` before it.

**Test.** `a_slip_is_refused`.
