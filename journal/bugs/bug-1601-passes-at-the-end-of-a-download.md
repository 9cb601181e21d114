# Bug 1601: three faults that a test of passes on real processes found

| How it showed | Cause | Fix |
|---|---|---|
| Four downloads that ended by their passes were counted as eight, when answers were lost | Each request called itself a first try, which an edge takes for another download | Only the first does |
| A console that had renewed its token by its pass did not end when it was revoked, though it got no blocks | The refusal was held against the token of its last hello | It is held against the pass's token |
| Four of nine consoles queued for good at a full edge, while edges of 0.6 had room | Those ignore the longer probe | A console that queues sends the shortest probe to an edge that has ignored a long one |

**What is left.** The third still took up to 10.9 s. A console that does not queue finds an edge of 0.6 only by a handshake or a tunnel. By reading, an onlooker's copy of a first try could still be counted at a second edge.

**Tests.** `only_one_request_by_a_pass_is_a_first_try`. The other two fixes were checked only by runs of the real programs.
