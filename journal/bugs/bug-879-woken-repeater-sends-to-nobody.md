# Bug 879: a repeater that woke from a pause sent to a console that had gone

**Found by** the tester of repeaters.

**How it showed.** It sent about 420 packets to a console that had been dead for 16 to 25 s.

**Cause.** An update kept its flows for 12 s from when it was read, however long it had waited in the socket.

**Fix.** The kernel stamps each message, and a flow's life counts from that. Flows are expired again after any old message.

**Cost.** A step of the wall clock misdates the messages that are waiting just then, which their consoles repeat.

**Test.** `tests/known-issues/access/woken-repeater-sends-to-a-vanished-console.py`.
