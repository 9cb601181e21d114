# Bug 260: a console that queued timed its haste by counting probes

A sweep of the simulation's `mixed` found it in seed 400. The audit's `queue` had once shown 11.5 s of silence, as part of bug 88.

**Cause.** A console that a full edge has turned away probes slowly, and hurries as its 10 s run out. It told the time by its probes: six slow gaps, and then 24 quick ones. That was wrong in two ways.

- The quick probes ended at about 9 s, and the next could be 4 s later. In seed 400 the line lost 31 packets, and the last 1.2 s went unused.
- The count began again with each search. A console whose edge froze between the handshake and the offer had already spent 2 to 5 s, so its 10 s ended among the slow probes.

Version 0.3 has the same rule. It passes seed 400 because its packets meet other losses, so this was no regression.

**Fix.** The pace follows the download's own clock of silence. QUIC's bare refusal, which the application is told of, now restarts that clock too.
With `queue` played in the simulation, 4 of 30 seeds broke promise 3 before, with up to 11.5 s. Now none of 60 does, and the longest silence is 8.3 s.

**What failed.** The first fix gave the dialer a clock of its own, from the last answer that an edge was full. Then 39 of 60 seeds failed, because the application is not told of that answer if it has had a block within 4 s.

**Cost.** A queueing console that hears nothing for 10 s sends about 41 probes in that time, where it sent 31.

**Tests.** `a_console_that_queues_hurries_through_the_last_of_its_10_seconds_whenever_its_search_began`, `consoles_that_queue_find_the_one_edge_that_has_not_frozen`, and seed 400 in `seeds.rs`.
The first fails if the time is counted from the search's start.
