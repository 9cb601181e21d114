# Bug 1150: a tunnel to a slow home could be silent for over 10 s

**Found by** the tester of known bugs, who saw it in 3 of 240 homes and could not repeat it at will. It was never listed.

**How it showed.** Homes blocked UDP, had 64 kbit/s, and lost 18% each way. Of 72 homes that ran for 100 s, two were silent for 11.7 and 12.8 s. With no loss, the first refusal still took up to 9.3 s.

**Causes.**

1. The edge owed an answer only after 5.5 s. In a tunnel that answer waits behind the pieces of a block and TCP's repairs of them, which took 2 to 4 s more. `ss` showed BBR repeating half of its bytes.
2. A refusal put off the next complaint by its retry time, of up to 6 s, even if a block came just after it. The console's 10 s then ran from that block.

**Fix.** In a tunnel the console counts 2.5 s as waited already, so the edge owes an answer after 3 s. Edges of 0.5 need no change for that. A block now ends a refusal's retry time for complaints too.

**What failed on the way.** Each of these had 72 homes for 45 s, with that loss. None shortened the longest waits.

| Change | Longest silence |
|---|---|
| None | 9.9 s |
| TCP's linear timeouts for thin streams | 10.4 s |
| No TCP timeout over 1 s | 10.3 s |
| Reno in place of BBR | 12.4 s |
| A narrow window for the first 8 s | 14.9 s |

With the first fix alone, 96 homes with no loss had up to 9.2 s in two minutes. With both they had 7.7 s, and 144 homes with that loss had 8.6 s.

**What no design can do.** Loss can still take one segment several times in a row, as it can [every probe](bug-918-probes-ignored-the-edge-that-had-answered.md).

**Cost.** A tunnelled console that has had no block for 3 s is told that its edge is busy, where that took 5.5 s.

**Tests.** `in_a_tunnel_the_edge_owes_an_answer_while_7_s_are_left` and `a_block_ends_the_time_for_which_a_refusal_put_off_complaints`. Neither was run without its fix.
`tunnel-silences-slow-home.py` is back at 64 kbit/s, with its 24 homes, its queues of up to 2 s and its two minutes. That undoes one of the weakenings of 0.5's tests.
