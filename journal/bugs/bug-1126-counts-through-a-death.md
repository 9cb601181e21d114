# Bug 1126: bytes and completions were left out or counted twice when an edge died or paused

**Found by** the tests of [the live page](../watching-a-release.md#bytes-that-die-with-an-edge). [Bug 843](bug-843-counts-die-with-an-edge.md) left it open.

**How it showed.** We ran 150 downloads on four edges, through four kills and pauses. In four runs, `status` counted 148, 148, 149 and 150 of them, and 0.06 to 0.8% too few bytes.

**Causes.**

- The next edge counted from the console's last acknowledged report. The dead edge's copy could end before that or after it.
- An edge said `Counted` before any other had a copy. If that answer was lost instead, nobody could say that the dead edge had the completion.
- An edge that restarted took its counts from its disk, which is a second behind, and overwrote the others' later copies with them.
- The histogram of times kept a completion that had been taken back.

**Fix.** Each edge has a witness, which gets every copy first. The copy says how far each download is counted in it, by the console's own totals, and names the new completions.
The next edge counts provisionally, asks all the others, and goes by the highest answer. So the result does not depend on when the edge died, or on how often anybody answers.
`Counted` waits for the witness, and a console repeats a last report that is acknowledged and not answered. An edge takes the later of its disk and the others' copies at every start.
Prometheus gets only what can no longer be taken back. The same four runs now count every download and exactly the consoles' own bytes.

| What else was weighed | Why not |
|---|---|
| Count each download whole at the edge where it ends | The totals would fall by a dead edge's running downloads until their consoles returned, and lose those that never did. |
| Send the marks to every edge | By arithmetic, that is 30 Mbit/s and 2 million entries for each of 24 edges. |
| Send each mark only to the edge whose turn it is | If that edge died too, an older mark would answer, and whole reports would count twice. |

**Cost.** A finished console waits up to 25 ms and a round trip between edges longer for `Counted`. If no witness answers in 2 s, it [reports to another edge](bug-1132-what-testers-found-in-counts-and-alerts.md). Its application does not wait.
A busy edge opens 80 streams a second where it opened 40, sends about 25 bytes for each report, and keeps up to 17 MB of marks for itself and as much for each edge whose witness it is. None of that was measured under a crowd.
The bytes of a console's first report after a move, and the time of a completion that was reported twice, reach Prometheus 10 minutes late.

**What stays open.**

- A console that has left without a word is shown as downloading at both edges, until the old one gives it up. One that has yet to notice its edge's silence is shown at neither.
  We built a rule by which the new edge's question ends the old one's count, and took it out again. With 40 consoles and an edge paused for 22 s, `status` never showed over 40 with or without it, and showed too few for about 6 s either way.
- The old error returns if an edge and its witness die together, or if either of them or the console runs 0.5. A power cut of the whole fleet loses the last second.
- A download is not counted if no edge takes its last report within 8 s, since the console must be free to exit.

**Tests.** `crates/tidecast-sender/tests/edge/counting.rs`, and `a_disk_that_is_a_second_behind_is_made_up_from_a_copy_and_one_that_is_ahead_stands`. They need the fix to compile.
`a_report_whose_acknowledgement_dies_with_its_edge_is_counted_once` had been expected to fail. It now carries the copy and the answer between its edges, and tries all 16 pairs of what was copied and acknowledged.
