# Bug 1099: three tests of relays and gateways fail on starved cores

**Found by** earlier runs beside other work. No test was changed, and each can still fail on such a machine.

| Test | Reproduced | Cause |
|---|---|---|
| `a_name_is_served_though_the_token_of_another_with_its_bytes_expires` | In 1 of 48 runs, 16 at a time on two cores beside six busy loops | The fleet is starved, and the token plays no part |
| `a_relay_serves_as_it_fills_and_takes_each_block_once` | In 1 of 24 runs, 12 at a time on four cores, by 0.3% of its bound | The relay took 31 MB by unicast and about 32 MB by channel, of a title of 50 MB |
| `relays_serve_homes_without_multicast_through_their_faults` | By its cause | Homes leave a relay that runs late |

**The first** had been taken for a lost refusal, since its response stood still at 1.3 MB. That is only the length of a response's first trial, after which it drips until channels have brought the title. In the failure, the twin did take the download over, within a second of the expiry.
A plain download with no expiry and no twin stood at 1.37 MB in 2 of 20 runs under that load. It got about a tenth of its rate by any route for a minute, so curl's 90 s ran out. The other 18 took 61 to 77 s.

**The second** fits [the earlier finding](../steady-homes.md), that a relay goes on fetching what its consoles wait for while a slow decode runs. This run had no log that shows it. To stop that would send those consoles to the edges, which costs the backbone more.

**The third** is the rest of [bug 300](bug-300-late-relay-idles-its-port.md). With its relay stopped for 200 ms in every 250, a crowd took 65 to 81% of its bytes from the edges, in 7 runs. A console can't tell such a relay from one that is too small, which it is meant to leave. No fix was built.

The map's rates don't limit a repeater's copies either: they took 87 to 89 Mbit/s of a link that allows 15, in 6 runs. An edge would have to give each such console a share, as it does for relays, and that was not built.

**Tests.** `homes_stay_off_the_backbone_while_their_relay_runs_late` and `a_repeaters_copies_keep_to_the_maps_rate_of_a_link_below_it`, which are expected to fail.
