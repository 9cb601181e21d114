# Checking the release

This is the last check of 0.5, by a reader who wrote none of the code. It follows [the check of parts and upgrades](checking-parts-and-upgrades.md).
Everything ran on real processes in network namespaces, on a busy machine: first at 36374aa3 or 3335721f, and again on the final code.

## A ban was lost

Random faults lost none. The loss came from reading b0d998ad, which stopped the simulation from rolling back the archive whenever former voters could start from it.
The manual's limit was narrower, as it also needed the present voters to be out of reach. So we played the cases between the two.

| Fault, with the archive rolled back and the present voters in reach | At 3335721f | After bd2af9e3 |
|---|---|---|
| Two replaced edges of three return | No loss | No loss |
| A fleet of one has grown to three, and its first edge's data goes back to before that | **Both bans lost** | No loss |
| The same, and that edge's `edge.toml` goes back too | Not run | **Both bans lost** |

Each ran with the other voters left running, and with them restarted. The last row is a restore of one whole machine that also holds the archive. That edge serves the revoked console and the withdrawn title from then on,
and only `status` with a newer folder warns. It is the first of the known issues, so an archive's rollback can still lose a change although most voters keep their copies.

These attempts failed to lose one:

| Attempt | Bans |
|---|---|
| Bans pile up with the archive away, and the cold start that writes them as a batch is killed up to three times. Then every disk is wiped or restored, or the archive is rolled back, seeded or loses an object | 628, in three runs |
| Power goes on every disk, the archive's too, as a ban is confirmed or while a disk is full. Disks or the archive are then harmed | 211, in three runs |
| Four loops of `revoke` run through random faults of disks, folder and archive | 59, in two runs |

## The outside cases

The cases on the core, the history and the operator had not been run since `restore` went. Where one awaited a hold and ran `restore` or `continue-without`, the fleet must now be right with no command.
One case, about the conversion of a log of 0.2, was not ported. On the final code, 149 of the 151 that we ran passed, which is all but the first two below.

| Case | Result | What is wrong |
|---|---|---|
| `interrupted-unrevoke-gives-no-warning` | An interrupted list left 185,312 of 300,000 revoked, with no warning | The product. The warning in `status` went with the records. A long list now says beforehand that it must be run again, which is weaker, and the case still fails |
| `silent-when-edge-dies-under-loss` | 4 of 90 consoles heard no edge for over 10 s. It also fails at 0.4 | The script, since a line that loses a third is not live. With the library's own word counted, the longest silence was 6.9 s |
| `rare-titles-pause-after-edges-die` | A pause of 1.52 s beside a compiler and seven other cases. Later runs with less load had 0.56 and 0.57 s | Probably the load, as the case's bound is 1 s of real time |

Our first port of the second case showed silences of 11 s. It had forgotten to leave out the retry times that an edge names.

## The new parts

| Trial | Result |
|---|---|
| Consoles that ignore their ban and ask on, with key slots, with only a key pass, and behind a repeater | No late key. Data ended at most 20.7 s after the ban |
| Four homes of twelve report trouble, endless room or extreme numbers, one of them on eight connections | No edge failed. Honest homes took 44 to 46 s, and 51 to 56 s where the link narrowed. In one run a healthy link was cut to 471 kbit/s, at the last look, when only the liars were left |
| Ranges around the gateway's read-ahead, under kills, power cuts, rot and a full disk | No wrong byte |
| A fleet, a relay, a gateway and two downloads of 0.4 are upgraded | The ban and the embargo held, and each kept its progress |
| Skip notices come 50 times a second to a home that loses 97% of its channel | It stayed on multicast and did not finish in 108 s. After 0204ced0 it took 55 s, against 49 with no notices |
| A home's earlier console is capped | The later one took up to 63 s, against 35 alone. After d4eda9a0 it took 40 to 44 s, and once 51 s |
| A home's earlier console freezes | The later one took 46 s in one run, and as long as one alone in the others. That was not traced |
| Six homes of 14 get only a trickle of multicast | Some stayed on it. 7ae13fa3 mended that on a plain link. With a lower-effort class, both runs at 3335721f still failed, and all four on the final code passed. We did not find which change did that |

A `revoke` that begins while every edge is frozen takes effect 1.4 to about 4 s after they wake, and its console gets data until then. That is within promise 4, which counts from the commit.
The audit's `long-night` counts from the request, and failed once with 32.9 s at 2837e2ce, probably for that reason.

## The final code

At 94893271, 62 of the rig's 70 scenarios passed, as did four mixes of the audit and six scripts on stored data. None showed a wrong byte or a reused nonce. The 15 cases on the fleet, its status and publishing passed at 321b1e5d, after which no behaviour changed.
Three of the eight failures are above: the frozen fleet, the capped housemate and the link that liars cut. The others ran on cores that were at most 7% idle, and most ran once more at 321b1e5d with less load.

| Scenario | First run | Second run |
|---|---|---|
| `site_lost` and `site_cut` | No gap was over 0.4 s, but consoles lost up to 7.9 s against their earlier rate, and others gained 24 s | No gap was over 0.2 s, and none lost over 0.6 s. The earlier rate was still too uneven to be a good measure |
| `pass_bans` and `slot_pass_bans` | A pass's last answer was read up to 0.3 s after its token's end, where the rig allows 0.05 s | `pass_bans` passed. The other did not run again |
| `record_9` | **A console opened packets 32.4 s after `revoke` began** | 19.9 s |

The last is the product's fault, although it looked like load. The command began as four edges of nine were cut off. It was committed 8 to 12 s later, while a `revoke` that began after it was in time for an earlier key. The 25 s from the commit held.
A small script shows delays of about 9 s, in 0.4 too. The likely cause is that `revoke` first reads the token keys from one edge, which may not know yet that it is cut off.
Its author then had it ask every edge. In that script the slowest of twelve was listed after 8.6 s before, and after 4.0 to 4.2 s in three runs since. The script first looks after 3 s.

## Changed tests and fixes

| Change | Verdict |
|---|---|
| 73185b26, what a real line carries in vain | **Looser,** from 1.25 and 1.3 copies to 2. The bounds are back since 9e5d3e1d |
| b0d998ad, former voters | **Looser** than the stated limit, as above. Since 8f4efe05, the seeds draw that harm again while the present voters are in reach, unless the former ones were removed |
| 4c042022, a console that starts later | **A little looser.** Its bound is the same, but it counts only while both consoles download |
| cdb162e9 and 6b3de67e, relays | The same bounds, on an easier network in which the relay's leaves take effect at once |
| dd5c897a, 855c60b4 and 70cc6098 | As strict or stricter |
| ce01aaef, 36374aa3 and a3ee86d9 | Stricter tests, and reading the fixes found no fault |

## Not checked

- No fix was taken out to see its test fail, and we did not repeat the sweep of 100,000 seeds.
- Stopped clocks were played only in the simulation.
- Buckets, and data from 0.1 to 0.3, were not tried again.
