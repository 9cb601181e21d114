# Bug 402: A slow edge kept a gateway's questions

A tester of the gateway left it as a lead.

**How it showed.** The path from one of three edges fell to 150 kbit/s. Of 60 requests for different titles, 32 got 503, and the other edges were never dialled.
An edge that was only stopped for 250 ms at a time did no harm, as another was dialled and took over.

**Cause.** Each question went first to the edge that had answered last, however long that had taken.

**Fix.** While questions queue and that edge takes over 100 ms, every fourth takes the edges in a random order. The rest follow it if it is quicker. In three runs, all 60 were served within 2 s.

**Cost.** In a home that is far from every edge, those questions can spend time on dead edges.

**Test.** `questions_that_queue_leave_a_slow_edge_for_a_quicker_one`. It fails with the fix taken out.
