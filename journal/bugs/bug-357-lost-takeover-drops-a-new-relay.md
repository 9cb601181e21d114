# Bug 357: a lost takeover drops a relay that was added after the loss

**Found by** reading the code of the takeover. It is open.

**How it shows.** A fleet goes back to before an admin was revoked. Another admin adds a relay, and then the fleet's own folder is shown. `restore` takes the relay out, says so, and advises setting the map again.

**Cause.** A takeover records which relays there were, and a restore drops all others, since the log does not know which were dropped before 0.4. Nor does it know when a relay was added.

**Why it is open.** No fix was tried. Sparing any map that was set since the loss would be unsafe, as that map may be an edited copy of the backup's, with a stolen relay in it. The log would have to note when each relay came.

**Test.** `records::a_lost_takeover_still_drops_a_relay_that_was_added_after_the_loss` asserts the bug.
