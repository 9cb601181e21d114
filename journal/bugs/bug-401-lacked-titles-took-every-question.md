# Bug 401: Titles that an edge lacked took all of a gateway's questions

It was a lead of [bug 284](bug-284-old-tokens-hid-403.md), whose fix only limited each such question to 8 s.

**How it showed.** A home could reach only an edge whose disk was full. While clients asked for three titles that it lacked, a request for a good one took up to 5.7 s. With nine, two requests of four got 503.

**Cause.** Three questions are put at a time, in order of arrival, and each of those kept its place for 8 s.

**Fix.** A question about a title that an edge lacks makes way at once for any other, and stays behind those in the queue. With twenty such titles, the good one took 0.1 s.

**Cost.** While questions queue, a title that only some edges lack waits for the others.

**Test.** `a_title_that_edges_lack_yields_at_once_to_a_later_one_and_then_stays_behind_it`. It fails with the fix taken out.
