# Bug 891: a title that a gateway served through memory all but stopped

**Found by** the tester of clients.

**How it showed.** With no room in the store and one response open, later readers of the title crawled or got nothing.

**Cause.** Since [bug 874](bug-874-each-miss-had-its-own-download.md), a title's responses share one download, which forgets blocks and fetches them again. An edge gives a connection a quarter of its rate after 1.1 copies, and one block every 2 s after two.

**Fix.** A download that forgets a block connects afresh if its connection has brought more than one copy. A new download in the gateway would have lost the blocks that responses were about to send.

**Cost.** One handshake for each copy, and the blocks that were on their way.

**Test.** `a_title_with_no_room_can_be_read_any_number_of_times_while_one_response_stays_open`, which was seen to fail without the fix. The tester's script passes.
