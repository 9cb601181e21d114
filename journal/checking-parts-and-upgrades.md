# Checking parts, repeaters and upgrades

[The last check](checking-the-merged-fleet.md) had not tried sweeps, repeaters or upgrades. This one was also made by a reader who wrote none of the code.
Everything ran once, on real processes that shared three busy cores. Unless a commit is named, the program was that of 3c0e5da2.

## The outside cases

All 18 cases on the fleet's recovery, true status, publishing and builds passed, as ported. So did the 78 on consoles, gateways, relays, stress and the field.
`relayed-home-is-not-told-why-no-multicast` failed its set-up once, as the relay had sent under 1 MiB, and passed on a second run. `studio-rights` needs `ISSUE="certificate issue-studio"`.

## Parts and sweeps

Two homes of 400 Mbit/s took a title of 1 GB again and again, one to ext4 in memory and one to ext4 on a model of a hard disk. A power cut was an ext4 shutdown with no flush, and each finished file was hashed after one more.
Meanwhile the two edges that held the title were killed 18 times and frozen 6 times.

All 23 files were right, after 24 power cuts, 19 kills or interrupts, 3 full disks and 3 stops. Version 0.4 began 8 of them.

| Disk | Downloads | Received, over the title's size |
|---|---|---|
| Fast | 17 | 1.10 to 1.31, and 1.38 for one that 0.4 finished |
| Hard | 6 | 1.10 for one that joined no sweep, and 1.40 to 1.84 for the others |

The hard disk took 80 to 119 s with its faults and remounts, and the fast one 26 to 42. How much of that the edges' deaths cost was not separated.
At dd8ef9f6, with sweeps of two paces, six more files were right under the same kinds of fault.

A power cut just after `get` ends brings back `.resume` and `.partial-rows` beside the finished file, every time. Their size was not measured.

## Key passes for a whole title

Reading 431cbad5 found no way to a key after a ban, since a join goes through the same checks as a renewal. It found one small fault: the nine bytes that start a request get a probe's answer of 18, which is more than was sent.
Real edges did that for every request of 9 to 17 bytes. It is open: `take_pass` needs a lower bound of a probe's length.

At db7ae9e4, a `get` whose handshakes were all dropped finished 1 GB by its pass, where it used to stop at 53%. It stood still at 50%, and then climbed again from one layer. It took 58 s on a line of 200 Mbit/s.

The rig's `pass_bans` also ran there. Seven kinds of ban each stopped a working pass, and data ended within 20.9 s. Its check of silence failed for those seven, with 58 s at worst, as a console that can't shake hands hears no refusal.
Each told its application `NoHandshake` every 4.1 s or less, which is what promise 3 asks where there is no connection.

All six `homes_*` scenarios passed at that commit, judged from their records once the rig's reader had learnt to pass over skip notices. With no idle core, stretch was 1.11 to 1.22 on channels and 1.36 to 1.85 by unicast.

## Repeaters

Six homes with no multicast each had a provider's repeater. Some time after the faults below, one edge of three died.

| Fault | Longest time with no data | End |
|---|---|---|
| None | 0.4 s | Complete |
| The repeater dies | 1.4 s | Complete, by unicast |
| It freezes while `revoke` runs | 1.4 s | Complete, and back at the repeater |
| It loses 90% | 5.4 s | Complete, by unicast |
| It changes every large packet | 4.8 s | Complete, by unicast |
| The console is revoked | 0.4 s | Refused at once. This console obeys, so the run does not show when its keys end |

## Upgrading from 0.4

The real 0.4 ran three edges, a relay, a gateway and two downloads. The fleet was then migrated from two of the three logs, by the changelog's steps, without systemd.
The ban and the embargo held. The relay, the gateway and a paused `get` each needed 36 MB more of a title of 90, and the gateway served its whole title with no download. A `get` of 0.4 ran through the upgrade, and both versions took right copies from the relay.

Comparing the two programs' help, C headers and documented metrics found no removal that the changelog lacks. Its steps did not say where the unit lets an edge reach its archive, or to keep the old program for step 3. They do now.

## Changed tests

| Change | Verdict |
|---|---|
| 0d0d7e70 and 3a015013, a late forgery | The same 268 seeds, now as an expected failure |
| 7e5c2291, a forgery for every packet | Stricter, as it must now pass |
| 8c7e5782, an untried line | Stricter on seed 2126, and the unit tests keep their bounds. **Looser** in that it dropped acf69659's bound of 3 silences in 30 seeds of `Deaths`, which is not yet back |
| 431cbad5, passes, and a2abca58, skipped packets | As strict or stricter |
| 3f02f9fd, sweeps of two paces | As strict. The limits on channels and groups rose with the design |
| 0d985fd7, `true-morning` | **An easier workload:** its backbone went from 20 Gbit/s to 40 |

## Not checked

- Consoles that lie about their link, and key slots, have still not run under an independent check.
- No fix was taken out to see its test fail.
- The keys of `edge.toml` and the Rust library's calls were not compared one by one with those of 0.4.
