# Bug 172: A burst of unknown names cut a running response

Found by the tester of the first fixes to the gateway. It came with the fix of bugs 69 and 70, and was never released.

**How it showed.** One burst of requests for 300 unpublished names cut another client's response of a stored title, and stored titles got 503 for 20 s. In a home that blocks UDP, 40 stored titles were enough (bug 173).

**Cause.** A response now needs a good answer, and its question waited in one queue with all others. An unknown name kept its turn for 300 ms and a second look-up. And a look-up never told the next download that it had needed HTTPS, so each waited 2 s for UDP.

**Fix.** A running response's question goes first, and one whose request has given up goes last. A name that has waited 300 ms in the queue is looked up once. A look-up remembers its tunnel. A new request takes an answer that is no longer fresh but still good, after 3 s.

**Cost.** None measured.

**Test.** `a_burst_of_unknown_names_cuts_no_running_response`.
