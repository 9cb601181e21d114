# Sharing each link on its own

## The problem

The fleet had one budget, sized for the narrowest link, and one vote on congestion. Four consoles on a small link took 360 others
to a p99 stretch of 1.72. One slow link of 13 took healthy consoles to 3.2. Consoles without multicast got 3.0 on links that were 41% full,
and with sixty titles none of 240 had finished after 180 s.

## The design

Edges add up what their consoles ask of each link, and each works out the same shares from the sum. So there is no leader to wait for or to
lose. The manual of 0.2 has the rules, in `docs/internals/links.md`. [Tiers](tiers.md) and [a link's real rate](congested-links.md) have
their own entries. These choices were measured:

| Choice | Result |
|---|---|
| Cost a tier at the load that its crowd is expected to cause, and not at more (4482205) | More helped the worst of twelve consoles, and hurt four by about as much |
| Open tiers for no more than the link | For 1.3 times the link, the worst console took 1.75 and not 1.50, as channels then had to be shed |
| Assure titles of half their even share | Without it, 600 consoles that had lost multicast closed channels for 400 elsewhere, whose p99 was 2.09. With that and a limit on handshakes it was 1.47 |
| Home edges | At 10,000 links, an edge sends a sixteenth as much to the others, on a fifth of the CPU |

The sixty titles now finish in 150 s. With `--unicast-only` they take 199 s.

## The best that a link allows

A console can't take less than its line needs for the packets. Headers and proofs make that 1.06 times the bare bytes.

A link adds to this only if it can't carry what its consoles need. With an ideal code, any packet of a title is of use to any console that
lacks some of it. Layers of such packets then give every console its whole line, on a link that carries the fastest line once for each title.

| Scenario | What the ideal needs | The link, at its slowest |
|---|---|---|
| `narrow-links` | 20 Mbit/s | 60 |
| `halved-link` | 8 | 20 |
| `shallow-link` | 8 | 24 |
| `one-metro` | 8 | 24 |
| `dozen-titles` | 12 times 24, or 288 | 900 |

So the bound is 1.06 in all five, and within 15% of it means a p99 of 1.22. On links without limit, the same crowds get a p99 of 1.12 to 1.16.

| Scenario | p99 before (353edfa) | p99 now (9e58d00) | Two other runs of nearly the same code | Within 15%? |
|---|---|---|---|---|
| `narrow-links` | 1.45 | 1.18 | 1.18, 1.19 | Yes |
| `dozen-titles` | 1.42 | 1.21, and 1.25 on seed 2 | 1.24, 1.30 | At the bound, and more often over it |
| `one-metro`, the worst of the 40 consoles that are hit | 1.67 | 1.55 | 1.75, 1.79 | No |
| `halved-link` | 1.96 | 2.09 | 1.98, and 2.55 without repair on the channel | No |
| `shallow-link` | 1.86 | 2.10 | 1.81 (one run) | No |

Each is a single run on a machine with 8 cores. One more run of `dozen-titles` on seed 2 gave 1.57, while the lab's network was sending some packets late.

The steady links gained from [a lean plan and an expected crowd](tiers.md), and from [catching up](catching-up.md). What is left in `dozen-titles` is
that its titles are planned for a wide link. Planned lean, they gave 1.19.

**The three links that fall are no better than before, within the noise.** [Several designs](congested-links.md#what-a-fall-costs) were built for them, and the best gave 1.6 to 1.9.
The cause is that channels repeat the object's own blocks. When a link falls, consoles lose 2 to 5 s of each segment under way, or must leave it part way.
Those blocks come round a lap later, and on a link of three lines the largest segment's lap is three quarters of the fastest line's whole download.
So a fast console that is hit near its end takes at least 1.7 times as long, unless unicast makes that up. Its part of the fallen link's spare room is
about 100 kbit/s. A code over whole segments would remove the wait, and was not built.
