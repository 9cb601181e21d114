# Bug 1502: a relay's pause of 2 s cost its homes 52 s

**Found by** a study of crowds. The homes went to their edges, got under 500 kbit/s each, took that for their own lines' rate, and shunned every relay for 52 to 56 s.

## Three causes

1. **One flag held two facts.** `Sources` excuses an edge that has no spare unicast, but the edge set `spare_unicast` whenever a relay was up. It now says only what the edge itself has, and a console that wants either reads `has_relays` too. No field is new, so a console of 0.6 gains this as well. The edge tells a fetching console of a change within half a second, and the console forgets what it has measured.
2. **The edge's port did not count.** Only the links could be short of unicast. The port's room is now divided among the consoles that fetch, as a link's is.
3. **A timer decided when to return.** A relay that was silent for 1.1 s rested 2 to 6 s, and twice as long after each failed dial. No rest can meet 3 s for a pause of 2 s.

## Options for the return

| Option | Verdict |
|---|---|
| Wait longer before leaving | A dead relay would cost over 3 s |
| Shorter rests, or a standing dial | Every home shakes hands as the relay wakes |
| The edge says when a relay is back | It needs 3.5 s to learn that one has gone. It is used for longer absences: a console asks for tickets as soon as it hears that there are relays again |
| Keep the connection while the orders go elsewhere | Chosen for pauses. The relay's first piece is the news, and there is no handshake |
| Probe a silent relay | Chosen for restarts. It costs a home 18 bytes in 0.7 s, only while it has no relay and the edge names this one |

An acknowledgement can't stand for the first piece, since a relay whose disk hangs still sends those. For the same reason each way back works once, until the relay has served well again. A cache answers no probe, so after a restart it still waits for the timer.

## Measurements

These are the worst of 15 homes in the simulation, whose edges could give each a seventh of its line. The first column had 30 homes.

| Fault | Before | After |
|---|---|---|
| A pause of 2 s | 49.6 s | 2.4 s |
| A pause of 6 s | 49.6 s | 6.4 s |
| A pause of 20 s | 49.8 s | 20.5 s |
| Dead for 1 s | 48.9 s | 3.2 s |
| Dead for 6 s | 49.9 s | 7.2 s |
| Dead for 20 s | 49.8 s | 19.4 s |

In the lab, each of these ran once, beside a run with no fault on the same seed. The relays had 60 homes, and the repeaters 16.

| Fault | Lost: median, worst |
|---|---|
| The only relay pauses for 2 s | 2.1, 2.7 s |
| One of two relays freezes | 0.3, 1.5 s |
| One of two relays dies | 0.2, 1.6 s |
| One of two repeaters freezes, in two runs | -0.6, 4.1 s and 1.9, 3.6 s |
| One of two repeaters dies, in two runs | 0.1, 2.7 s and 1.2, 2.6 s |

Nothing was changed for repeaters. In their second runs no home went over 1.6 s without data, but two runs of one home differ by about 2 s on a busy machine. So a loss of at most 3 s is not shown for them. A console measures its line afresh on the next repeater, which may be where the rest goes.

## What failed

- **Cancelling the old orders when the relay resumed** cost 3.2 s in place of 2.4. The relay had already queued a second of blocks, and then sent them again. It now keeps those orders, and the console does not repeat them.
- **Reading the port's share from its queue's length.** A console whose turn has come books the next only when it next runs, so the queue often looked empty. The flag flapped, and 20 s of absence cost 45 s.
- **Keeping the connection for good.** After 20 s the relay sent what it had buffered, and then refused the ended ticket, which earned it a rest with no probes. The connection is now dropped when its ticket may have ended.

**Tests.** `a_relay_that_pauses_for_2_s_costs_3_s_and_no_handshake`, `homes_are_back_at_a_relay_within_3_s_of_its_return` and `a_relay_that_answers_probes_and_sends_nothing_gets_its_console_back_early_only_once`.
