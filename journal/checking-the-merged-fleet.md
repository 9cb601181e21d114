# Checking the merged fleet

This follows [the first check of the archive](checking-the-archive.md), and was also made by a reader who wrote none of the code. It asks whether the promises hold on real processes once the
fixes are merged, and again as the speed work lands. Most runs shared three busy cores, and each ran once unless another count is given.

## Porting the cases and the rig of 0.4

| Script | What had to change |
|---|---|
| `known-copy-of-folder-ban-lapses`, `known-old-copy-ends-hold` | They awaited a hold and ran `restore`. `status --wait` must now succeed with no command, and an honest console must be served |
| `power-cut-needs-an-operator` | The pass with `max_outage` is gone. The ban must show as "revoked", and not as any failure |
| `damaged-log-aborts-running-edge` | It zeroes `data/history` in place of `fleet-log.redb` |
| `rotten-log-page-gets-new-checksum` | Entries are sealed, so it finds the ban by walking the lengths, and flips one bit there |
| The rig's `restart_from_backup`, `resume`, `return_after_lost_change`, `backup_and_restore`, `power_cuts` and `Record.end_hold` | Each claim of a hold became a claim that the fleet serves with no command. The model no longer allows any change to be lost in a rollback, so admins race for names there too. Titles with no copy are published again |
| `clock_behind`, `woken_with_old_command` | `continue-without` and the link to `changes/` are gone |
| `leaving`, `tokens`, and the check of silence | An expired token no longer ends a download. It must get no key or data, and must keep reporting `Wait::Token` |
| The check of late keys | The library tells a held epoch's key again for each layer that it joins, so only an epoch's first key counts |

The probe and the other 88 cases ran unchanged.

## The fleet

All 93 cases passed at 6e8cdd62. So did 56 of the rig's scenarios, some there and the rest at d94855bf. Of those, `leaving` and `tokens` tripped the two checks above before they were ported, and were judged from their records.
After leases, passes and parts had landed, `record_relay`, three scenarios of power cuts and 33 cases on consoles and their disks passed at b10ad205.

| Fault | Result |
|---|---|
| Every machine loses power | It served after 1.1 to 1.7 s. In the simulation, 200 changes that an archive 60 ms away had missed made that 12.7 s, which is now a known issue |
| Edges are wiped or rolled back, with or without the folder | Nothing leaked, and no command was needed |
| The archive is rolled back, or lost | It was filled again in 2 s, or after `seed-archive`. Rolling every disk back afterwards lost nothing |
| An entry is rotten, empty, swapped or missing | `status` named it. Nobody was served, and no entry changed |
| A site is lost or cut off, with the leader and the archive | In three runs the other sites' consoles lost 0.5 s at most. Beside other tests, two on unicast lost 2.3 and 2.9 s |
| 16 of 24 edges die | A ban, admissions and keys went on |
| 104 random faults of disks, folder and archive, under four loops of `revoke` | None of 69 confirmed bans was lost |
| Bans and grants with the archive down, and then a power cut | The bans held, and the grants waited |

Three other alarms were the test's own:

- Cutting a site off seemed to cost every console 2 to 4.6 s. The bridge had forgotten that site's addresses, and flooded about 1 Mbit/s meant for it down each home's line of 8. With flooding off for five homes of six, only the sixth lost time.
- A console seemed to get no refusal, but its home had been barred from the edge that it asked.
- The port wanted `status` to call a title missing within 15 s of a restore. It took about that long, and nothing promises less.

## The page and builds

With 26 consoles, the page showed a dead edge and a link without multicast at the first looks, after 7.9 and 9.5 s. Its forecast was right to the second, and 7 s late just after the link's fault.
With an edge dead, `status` lacked 7% of the bytes before 31d4dd77, and afterwards equalled the consoles' own totals. The page named the dead edge twice, which is mended. Its curve of arrivals still dips for 5 s.

The studios' page worked as written. No held or preloaded build could be read early, and 18 commands beyond a studio's rights all failed. `drain` gave a false reason, which is mended.
Updates among three builds were stopped by 87 kills and 153 power cuts of ext4, most of them in mid-journal, and each ended in the exact folder. An unfinished download of another build stays in `.tidecast`, as documented.

## Key passes

Reading the code found no way to a key after a ban, and four lesser faults, which were dealt with before it landed:

- The limit on answers was for each source port, so one host had none.
- A cut-off edge answers probes but not passes, and could take several of a console's tries.
- A pass outlived a change of a token key that only the edges' configs had.
- Removing dead edges voids the passes that their consoles live on. The manual now warns of that.

On real processes, members' edge was killed and their handshakes were dropped, so that only passes brought keys. Each console's latest request was also sent again to every edge, about twice a second.

| Trial | Result |
|---|---|
| Revocation, expiry, the end of a grace, withdrawal, an embargo, a removed key and a narrowed key | Each pass worked until then. None was answered after the command returned or the time came, and data stopped within 12.2 s |
| One pass from 200 ports at once | 5 answers. No answer was over 63% of its request |
| Requests that were cut short, changed or random | No answer |
| 20 members for 110 s, with two of the six other edges cut off | None lost its channel |

A banned console that can't shake hands hears no refusal, and tells its application every 4 s that it is waiting. Key slots need 2,000 members, so these runs had none.

**Passes and parts don't work together.** A member that had only its pass stopped at 53% of a title of 1 GB, and in the simulation four consoles, of which only some lost their edge, kept 90% of their speed.
A pass names one channel, and joining the next takes a connection. That is a known issue. The likely fix is to let a request name any channel that was open to the member.

## Leases and large writes

`get` wrote to ext4 on a loop device, whose image was copied without a sync to play a power cut. Each finished file was hashed after one more cut. All 123 were right.

| Downloads | Faults | Most received, over the title's size |
|---|---|---|
| 50 of 150 MB | 33 power cuts, 26 kills or interrupts, 19 full disks, 13 other writers, and 17 runs by 0.4 | 1.95, with two power cuts and rows in extra memory. Files that were cut short are left out |
| 66 of 100 MB, by unicast | 41 late changes by another program: writes, mapped writes, holes, cuts, and writes whose time was put back | 1.5 at most, likewise |
| 7 of 1 GB, with parts | 2 power cuts, 5 kills or interrupts, 3 full disks, 3 other writers, and 2 runs by 0.4 | 1.36 |

No reader waited over a second to open the partial file, and a second `get` was told that the path was in use. The disk was fast, so sweeps were not tried.

## A relay that is filling

Bans, a power cut, rot in the partial copy and a cut from its edges gave no wrong byte, and no silence over 3.3 s. When an edge died, all its homes left it for the edges, since homes that keep pace with a fill have no slack.
That led to d6e1511b.

## Consoles that lie about a link

This was only read, before it landed. One witness that claimed to hold every layer could outweigh the rest, and so deepen a true cut. Its author reports that as mended, and that a liar can still weaken a cut by claiming open layers that it does not hold.

## Not checked

- Nothing ran on the links' estimates and the new rate controller, from 1d7b5bd5 on. Liars on real processes should come first.
- The rig's upgrades, `homes_*`, two seeds of `chaos`, and seven of the `record_*` scenarios were not run. Its `wire.py` needs to learn parts and sweeps before it can check a title over 1 GB.
- No fix was taken out to see its test fail.

## Replaced tests

| Change | Verdict |
|---|---|
| b7e08976, files whose writers can't be seen | Stricter. The old tests demanded that a file of 16 minutes be published |
| 1a1da934, a download that ends as its edge dies | **Looser** than the script that it removed, as its edge died before any report. That script passes, and a test now kills the edge at its 11 s |
| 31d4dd77, a dead edge's counts | **Looser** in one way: it waited for the save, where the script allowed 3 s. That script passes, and the wait is gone |
| be997877, `Counted` ends a session in the simulation | Right. The edge frees the place with that message |
| The audit's `votes.py` | Right by the manual. The lease went from 25 s to 2, and the least time that channels are kept from 4 s to 1, as the design did. Where a vote may have moved, it checks neither side |
| `many-down` and `down-in-turn` | More edges fail, but **the old fault was no longer played.** Edges 0 to 6 of 15 are now most voters. `voters-down` plays it again. Every promise holds, but consoles wait 27 s for data, where the old bound on a channel's gap was 1 s. That is the price of nine voters |
| 903c4b9d, a far archive's round trips | Right, since a fault outlasted its end. The slow start that those seeds showed now has its own test |
| b5ccfbc7, a machine that is frozen again as it wakes | It excused more than its cause. b8a2e631 narrowed it |
| 1593759f, 2f491199, e82fa836 and f780bf3c, tests of known issues | The same bounds or stricter ones. The simulation's `stopped` now assumes the watchdog, so only the test on real processes shows that |
| bd153c82, two figures judged over several seeds | **Looser.** A mean, or four seeds of five, lets one seed miss its bound. I guessed that bug 385 would now pass, and its author measured that it does not |
| 75eebe1b and 5cdb99c8, with parts | Seed 2126 must now pass. The bound on a plan's total rate now holds for each channel, as there are ten where there were three |
| A proposal to let seed 2126 fail again | Refused, as the test was right: silences had gone from 0 to 7 in 30 seeds. The product was mended instead |
