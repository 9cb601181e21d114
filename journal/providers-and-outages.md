# Finding the provider, and a fleet's outage

**The problem.** A launcher could use one fleet, and only while that was up. With [a mirror](a-mirror.md) it has somewhere else to go, and that is dangerous in two ways. A mirror would undo a provider's refusals. And a backbone of 400 Gbit/s carries 0.3% of a release's demand, so a crowd that turned to it would fill every link, and keep the fleet from getting it back.

## Who sets the rate

| Option | Verdict |
|---|---|
| Only a wait | It puts the flood off |
| The platform's service hands out permits from a provider's budget | Every platform must build it, and it knows nothing of access links |
| One rate in the profile | Safe for a release, it is 100 kbit/s, which is useless on any other day. It remains as the newcomer's |
| **Edges tell each console its share beforehand** | Chosen. They already know each link's room, and all edges' consoles below it |

An *allowance* is three quarters of an even share of the console's tightest link. The console asks for it, so an edge keeps nothing, and a console with no mirror sends and gets the same packets as before. That left the simulation's seeds as they were.
A field in the channel's status would have saved members a request, but homes on unicast get a status only when it changes.

Allowances go stale as a crowd grows. So a console asks after 1, 2, 4, 8 and 16 s, and then every 20 s with a report. In an even ramp from nothing, each then holds a count from the later half of its own time, and the sum is at most 2 ln 2 = 1.39 times an exact division. Three quarters of that is 1.04.
A rise counts only when it is said twice, since consoles whose edge has died go uncounted for seconds. An edge with no majority gives none, and one that is 75 s old is void, or a launcher left running would bring a quiet day's rate to a release.

## The rule

`Fallback`, in `tidecast-receiver`, takes in a download's events and says where bytes may come from. The first plan was to put it inside `Client`, with the mirror as one more source. The mirror became a loop of its own, for speed, so the rule had to outlive any one client. That suited an install too, which is many downloads and must wait only once.

From the mirror, a console looks its title up for 6 s, and then rests for 0 to 18 s. That one cycle spreads the return, cuts the probes of an outage, and brings any ban. Waiting a random time *after* the first answer would have left every probe and handshake in the same second.

| Question | Answer |
|---|---|
| What shows an outage? | A whole wait with no sign that any edge could serve. Nothing that can be forged leads there sooner than silence does |
| What lifts a bar? | An offer or an allowance. Progress does not, since the last bytes may be counted after the refusal that ended them |
| Where is a bar kept? | In a file named by fleet, player and game, written before the application hears the refusal. The game's folder may not exist yet, and players may delete its record |
| Which refusals of an install count? | Those of the wanted build. Another build's patch may be refused to a player who is entitled to this one |
| Is "full" kept too? | Yes, as the promise says never. So a console that was told so as a fleet died edge by edge waits for that fleet |

## Wrong guesses

- **A cap was thought to limit the mirror's traffic.** It limited reads, and the kernel's buffers took megabytes more. Sixteen consoles with 12.0 Mbit/s between them drew 15.5, which was the whole link, and seven took over 10 s to notice that nginx had stopped. With ranges paid for before they are asked, they drew 11.6, and all noticed within 3.0 s.
- **A handshake that is refused with no reason was taken for "full".** An edge with no majority refuses a crowd the same way, so that crowd would have been barred for the whole outage. It now counts for nothing, and the next probe decides. This was found by reading. A lab run of 1,000 consoles did not show it.
- **"Edges answer, but no handshake ends" was taken for a sign of life.** The dialer said it for the rest of a search after any one answer, even "no majority". It now needs an edge that has said within 10 s that it is open.
- **The profile's new field was left out of its encoding when empty,** so that 0.6 could read `console.toml`. The lab passes profiles in a format that can't leave fields out, and every whole console failed until that was mended.

## What a tester found

The rule itself held. All five faults were in what fed it or obeyed it, and each has a script in `tests/regressions/launchers`.

| Fault | Cause | Fix |
|---|---|---|
| A withdrawn hotfix came from the mirror, 12 times in 12 | Its bar is recalled once the mirror's index names it, and a thread turned the install away up to 100 ms later | The install is turned under the lock that changes the rule |
| A build that had been put off came from it | The offer of the branch's earlier build lifted the later one's bar too | A build's name is dropped before each fetch of the index |
| An install waited for ever after the fleet's return | The mirror had named a build that the fleet never imported | An install whose index is the mirror's begins again when the fleet speaks |
| Every home with IPv6 skipped a provider that lists only IPv4 | The URL was asked once, by whichever family the system prefers | It is asked by each family, and a provider is ruled out only by an address of a family that it lists |
| With no address, a silent first provider hid the second, and its ban | Only a refusal moved the player on, and most fleets are silent to outsiders | Silence does too. The mirror is used only once all have been tried, under all their bars and the least of their rates |

A mirror with no key, pin or trust is now refused at the start. Beside a fleet it had been accepted, and then could not be used when it was needed.

## The player's address

The library can't see its public address, so it is told, or asks a URL of the platform's. Asking every provider's edges would show each where the player is, and most don't answer from outside. The machine's own address is private in most homes, and a wrong "no provider" sends a crowd to the mirror at full speed.
So with no address, profiles are tried in order. The price is that a player with no provider has a newcomer's rate while the platform's URL is down and any provider is silent.

A change of provider ends the install's downloads, and begins again from the index. Swapping profiles inside a download would have saved a look at the folder, but two fleets' branches may differ.

The map's `refuse_outsiders` and `outage_wait` are in the history, and need the format of 0.7. Only the map's own prefixes count, never the feed. A ban is said before "outsider", which would lead to the mirror.

## Measured

All are from the dev profile, on three cores of a busy machine, and once each.

`scenarios/extra/recovery-mirror.toml` has 1,000 summary consoles that share the rule, under ten links of 10 Mbit/s. The lab has no TCP, so its mirror sends filler at the allowed rate, which loads the links and is credited to nobody.

| For 45 s | Filler | Back at rate after the fleet's return: median, p99, last |
|---|---|---|
| Every edge is dead, with no mirror | None | 6.2, 7.7, 8.0 s |
| Every edge is dead | About 410 MB | 8.4, 22.5, 94.9 s |
| Two of three are | About 390 MB | 8.6, 20.2, 24.3 s |

So the random return costs the slowest about 14 s, in which a real console has its allowance. We did not find out why one console took 95 s to reach nine tenths of its earlier rate. It was not kept waiting for blocks, since no wait exceeded 23 s.

`tests/regressions/launchers/crowd-returns-from-the-mirror.py` has real `get`s and nginx behind one link, shaped by the kernel.

| Consoles, and the link | Allowed, and taken | Silent mirror reported | Back with the fleet, from its start |
|---|---|---|---|
| 16, 16 Mbit/s | 12.0 and 11.6 Mbit/s | 2.2 to 3.0 s | 3.8 to 18.4 s |
| 64, 64 Mbit/s | 48.0 and 46.3 Mbit/s | 2.0 to 3.0 s | 3.5 to 19.2 s |

The Rust example installed Wesnoth's data, 207 MB, and its next version from each of two fleets and from the mirror, and each copy was exact. With its edge killed 1.8 s into an install, it finished 18 s later, and took 69 MB of about 126 from the mirror.
Choosing a provider by a URL added about 15 ms to `get --dry-run`. Whole installs took 5.1, 5.6 and 5.9 s that way, and 5.1, 5.2 and 5.5 s with one profile and no mirror.
