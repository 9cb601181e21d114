# Bug 173: Stored titles failed in a home that blocks UDP

Found by the tester of the first fixes to the gateway. It came with the fix of bugs 69 and 70, and was never released.

**How it showed.** A restarted gateway with 40 stored titles cut a response short, and gave 503 and 504 at a healthy fleet.

**Cause.** A download tells the next that it needed HTTPS at its first progress, and a look-up ends before any. So each question waited 2 s for UDP, and three at a time could not keep 40 answers good. 0.3 hid this by serving old answers.

**Fix.** An offer tells it too. The order of questions is [bug 172](bug-172-questions-in-one-queue.md). The case then served all of 1,176 requests.

**Cost.** None.

**Test.** `a_gateway_in_a_home_that_blocks_udp_keeps_up_with_many_names`.
