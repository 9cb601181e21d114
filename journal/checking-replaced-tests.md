# Checking the tests that were replaced after 0.5

Someone who wrote none of the changes read every test that lost a line between 7778b48a and 029d9417. They were read, and not run against the old code.

## Weaker, and sent to their authors

| Test | What it lost |
|---|---|
| `one_damaged_byte_costs_one_frame` | Its bound on bytes written was deleted. A short file is now kept and written anew, so the old bound could not hold, but none took its place. Only files over 64 MiB keep one. |
| `a_founder_serves_as_soon_as_its_followers` | Its limit rose from 2 s to 4.5 s. The new wait of 2.5 s is a recorded cost, but it overlaps the rest of the start, so about 3 s should do. |
| The fleet's seeds | A stuck fleet may now also be seeded with `--give-up-later-changes`. Only runs with a newly drawn harm get that, but the excuse lasts to the end of the run, even once most voters have the change again. |
| `a_founder_that_asks_only_the_edges_of_its_history_loses_a_change` | Its planted breach now takes away both the config's edges and the listening, so it no longer shows that the config's edges are needed. |
| `with_an_edge_down_a_wrong_wall_clock_is_outvoted_until_its_machine_restarts` | Its new branch puts no upper bound on `latest`. Its `reboot` also deletes `reached-time`, which a real reboot keeps. |
| `interrupted-list-gives-no-warning.py` | It must now pass, but it also passes if the kill comes after the last part, or with any other warning. |

A second reader then checked the later changes, and what became of those six.

- The repair's bound is back, with room for the kept file and the stored frame. The founder's limit is 3 s. The script now stops its command between looks, and fails its set-up if the list was not cut. It exits 1 with 0.5. That script and the repair's last figure came after the second reading.
- The seeds' excuse, the founder's double breach and the clock test's `reboot` were [undone later](bugs/bug-783-excuses-of-the-fleets-seeds.md).
- `every_certificate_is_replaced_under_a_download_and_an_edge_that_was_down_follows` failed in CI, as one stutter kept an edge degraded for longer than the download. It now demands full health after the download. The reader found that it accepted any fault meanwhile, so it now accepts only `stuttering`.
- `updates-of-0.5-finish.py` can't pass with a save lost or a wrong byte. It compares no modes or links, and allows files that 0.5 had half punched.

## As strict

| Tests | Why |
|---|---|
| Reading a file back at the end | Every way of changing the file is still tried. The one reversed test asserted the bug. |
| Temporary rows, and four tests that plant a partial file | One case asserted the bug and now asserts its opposite. The rest changed in set-up only. |
| Updates that keep `NAME.yours-1`, and a preload's cost | Each still compares the whole tree or the exact bytes, and now the kept copy too. |
| Two cold starts that were timed anew for the listening | Their assertions are unchanged, and one still proves itself by a planted breach. |
| A studio's view of `status` | It now gets reports, which must be empty but for health and the fleet's standing, and only its own titles. |
| An unchanged map, a fleet's folder that can't be written, and a branch's later parts | Each asserted the wrong behaviour, and now asserts the right one. |
| The gateway's answers, stray keys, and counts of outcomes | The assertions stand. The bound on a heartbeat's size now holds for each of several. |
| `read-error-deletes-the-journal.py` and `seeding-drops-a-newer-ban.py` | One step of set-up changed in each, and the next line still proves that it worked. |

## Two older weakenings, undone

`heavy_loss_just_as_edges_die_silences_the_edges_but_not_the_library` let three seeds fail in any way. It now allows only silences, and passes.

`no_late_forgery_passes_in_a_trickle_of_multicast` ignored other breaches, and one showed as soon as it stopped. On seed 37, a console on a line with bursts of loss has one running edge, gets no answer to any of its probes, and is silent for 10 s. It also sends that edge no probe for 4 s of those. The answers were probably lost, as in the known issue of a fleet with one running edge, but that was not proven, nor whether 0.5 fails on this seed. It is open, as `a_lossy_home_is_answered_in_time_when_its_edges_fail_in_turn`. The test of forgeries excuses only that breach on that seed.

`ban-stops-a-console-that-has-only-a-key-pass.py` took every answer to a pass for a key. Since a banned holder is now answered with a refusal, it leaves out the answers on which a console ends as banned. Nobody else has checked that change.

`a_console_that_starts_later_takes_the_layers_that_its_home_already_gets` counted only while both consoles download. It now also bounds the whole run's copies at 2.5 titles, and its unicast. In 32 runs on starved cores the repeater sent 2.22 to 2.25. The old ratio of the whole run is not back, since it measures how late the second console starts.

The simulation's first key epoch was fixed at one time. The trial `phases` now draws it, for 120 seeds and for the 16 of `faults` that once broke a promise. All pass.

Promise 1 says that no other program has *changed* a file since it was read back, where 0.5 said *opened*. That is no weaker. In 0.5 the reading could be hours before the end, and that nobody had opened the file was only the way to know that nobody had changed it. The reading is now at the end.

## From fb2e2173 to da23396a

A reader who wrote none of it went through every changed test again. It found that the change above had dropped the last second's keys too. The script now tells keys from refusals by their length, which the reader found sound.

| Weaker | What became of it |
|---|---|
| Three scripts on memory retried their verdicts for 60 s. | Their old verdicts are back. |
| The test of a move with a voter down had an easier input. | The old input is back beside it, as an open bug. |
| The studio's model allowed for clones before any existed, and for any lagging follower. | It now waits for a clone. It still counts followers. |
| After changes have returned, that model doubts every build, and not only those that they touch. | It stands. |
| A script's set-up no longer checks that each `revoke` of 0.5 exits 0. | It stands. Its check of the history's size is tighter. |
| Three of the simulation's excuses were written into the manual's limits. | They are open bugs in the README instead. |

The reader also saw two older excuses that are wider than that row: once clones exist, a waking machine has 5 s, and any late lockout passes. The six commits on folders up to 56ceb626 came after the reading.

## From d9cfeab6 to 928d678d, and the six commits on folders up to 56ceb626

A reader who wrote none of it went through the changed tests, checkers, models and scripts, the audit, the manual and the README's known issues. Nothing was run. The six commits on folders weakened no test.

| Weaker | What became of it |
|---|---|
| Two scripts of rollbacks were deleted, for unit tests that could not run on the old code. | Both are back, and must pass. |
| The fleet's checker took its 2 s and 3 s from the code that it checks. | It has its own limits again, and a ban's wait has an upper bound. |
| Hidden rollbacks fell from one fault in three to one in seven of the runs with clones. | They are one in three again. |
| `continue-without` keeps its victims off 9 s longer if there is an offer to make. Once a disk has been harmed, harm to the archive can excuse a ban that a quorum lacks. | Both stand, and [are recorded](bugs/bug-1035-excuses-that-were-left.md). |
| The excuse for a silence moved from seed 37 to two others, unrecorded, and only one was checked. | Only 1222 is excused, and 37 must pass. Nobody has shown that the silence of 1222 is old. |
| The audit began to accept exit code 3, and its first drill then checked nothing of such a ban. | Both drills hold that ban to be in force, with planted breaches. |
| Five new tests of known issues could fail for another reason: a header's renewal, a late relay, a repeater's rate, another studio's file, and a thread with no memory. | Each now checks its set-up or the kind of its failure first. |
| `paused-voter-serves-a-withdrawn-title.py` passed if its downloads failed for any reason. | The same download must first succeed. |
| `c-library-aborts-when-a-limit-falls.py` sets no limit, and passes, if no row comes by multicast. | Its set-up now fails then. Nobody else has checked that. |
| Only the manual said that the C library still ends its application if its reserve runs out. | The README lists it. It has no test. |

Two sentences of the manual promise less. `watch` could change nothing, and now sets one gauge on the edges, which is a recorded cost. A rollback took effect in any outage of the archive, and now waits if its build is withdrawn or put off. Before, such a rollback left the branch giving nothing.

Each row that left the known issues has a fix with a test, or a narrower row. Two leave something that has no row. A clone whose archive is slow can still miss a ban, which was already a limit in the manual. The bans in a damaged `history-unconfirmed` are still lost, though `continue-without` now refuses and says to repeat them. Its script accepts that refusal.

| As strict | Why |
|---|---|
| The fleet's other excuses | Each is narrower than at d9cfeab6 or the same, and more kinds of ban are checked. Two were narrowed and then widened again when seeds failed: a hidden image has 25 s for its keys, and an edge that starts among such images has their 3 s. |
| The studio's model | It lets fewer moves take a release back, and plays removals too. |
| A wait for a decode, a revoked token after a bad one, an IPv6 address behind a proxy, and a studio's copy of another's file | Each asserted the old behaviour, and its replacement asserts the new one. |
| A repeated forced revocation, a report that dies with its edge, and a key in bare deflate | Each had been expected to fail. Its replacement must pass, and tries more cases. |
| The line's cap, hostile builds, a waiting console's grace, and a move of the archive | Only their set-up changed. |
| The seeded test of verified files | Its 16 seeds keep their draws, and 16 more add failed writes. |
| An edge that starts as others are rolled back | It may now admit nobody, where it had 2 s. |
| `tunnel-silences-slow-home.py` | It is back, at the promise's 64 kbit/s. It had 60 when it was deleted. |

## From 705ec013 to 178ba961

A reader who wrote none of it went through the changed tests, the simulation, the manual and the README's known issues. Nothing was run.

| Weaker | What became of it |
|---|---|
| Two rows left the README, though bugs 1202 and 1203 remain with a slow archive. | Both are back, narrower, with tests that are expected to fail. |
| `returning-archive-strands-a-removal.py` had another input. | The old one is back beside it, and showed bug 1232. |
| The manual gained three exceptions on builds' names, and narrowed the search of bare deflate. | The names are a known issue instead. Whole files are now searched, and the miss inside a pack has a test. |
| The C library's sweep of memory ended at its new gate of 8 MiB. | It goes to 32 MiB, and is coarser below 8. |
| A check of the live page was lost, a test of counts took any wrong number, and a test of leases could hang. | All are tightened. |
| Four new tests passed on any failure or on a second try, or failed for any withdrawn title. | All are tightened. |

The simulation now keeps two more cases out of its draws (bug 1204). The reader agreed that the manual's limits already stated both, and that no edge can tell them from good cases. One fits its limit in substance and not to the letter, since the edges crash 50 ms after the archive goes back. The product would do the same again in both seeds. Each has a planted breach, but nobody counted how many fewer faults are drawn.

These points stand. Bug 1303's two refusals are called a design, and have no row. Bug 1244's test never ran on the old code, and bug 1282's shows its fault only sometimes. CI does not run one form of bug 1245's script. The commits after 178ba961 had no second reader, but for the tightening of those four tests.

## The changes towards 0.7

The reader was a model that had written none of these changes. It read from 23c5c306 to 8fca4571, and the five commits that end with "Search for a seed that shows the silence of a lossy home". It ran no test, so each finding comes from reading. The table gives the state at those commits.

It compared the names of all Rust tests before and after, and read the changes to existing tests, to the checkers of both simulations, to `.ci/` and to the manual. It read the changes to all 88 scripts, the harness's verdicts, and its modules for commands, fleets, consoles, folders, logins and the C library. It did not compare the modules for the bridge, providers and disks with the libraries that they replace, and it read few of the wholly new tests.

| Weaker | How |
|---|---|
| `publish` misses a key in zlib data with a window under 32 KiB, if that is inside a pack. | 0.6 found such keys through its guess at streams with no header. That guess could be deleted, but this stream has a header. The README's row names the miss, and none of its tests shows it. `studios.md` still lists zlib with no exception. Three rarer misses that 0.6 also refused have no row, such as a ZIP entry that is itself bare deflate. |
| `build-with-from-cannot-return-on-old-edges.py` has lost its trigger. | The bug needed edges of 0.5, which keep no index. Two changes met, and 0.6 now publishes to edges of 0.6. What 0.6 stored on edges of 0.5 must still open, and this script no longer makes that state. |
| The manual promises less of counts. | It said that each byte and download is counted once, with three exceptions. It now says that none is counted twice, and `counts.md` lists what can be missed. A restore of most edges and the lasting loss of both holders can each lose finished downloads, and neither has a row or an expected failure. |
| `a_report_whose_acknowledgement_dies_with_its_edge_is_counted_once` checks only an upper bound on a running download's bytes. | The design makes those a gauge, and the finished download's figure is still exact. But a running count of zero would pass. |
| A new line under "Limits" stands in for a fix. | A studio with a player's token can time a relay to detect another's file. That section says that no fix is known, but [one was weighed](keeping-studios-apart.md) and declined for its cost. The old bug was wider, and this rest of it has a test. |
| `an_add_on_that_is_copied_in_with_its_label_does_not_pass_for_the_game` allows a stray `main.pak.yours-1`. | It does so even if the folder has its record, where the old test asked for the exact tree. |
| `an_old_game_that_has_moved_is_not_taken_for_the_add_on_in_it` passes because it now sets `replace`. | The add-on survives, which mends the loss. The refusal that its row also named is now the design, and this test does not check it. |
| The expected failure of a lossy home's silence searches 5,000 seeds, where it had one. | Any silence satisfies it, so it would not show a new or more frequent one. The test of late forgeries still excuses seed 1222, which is no longer silent. |
| No test runs the nginx cache with its shipped wait of 0.5 s for another request's chunk. | The tests make it 1 or 30 s. The one that counts fetches has a chunk that takes about 1 s, which the shipped config would fetch more than once. |

`backup.md` has one new limit, which is that a memory image of 0.6 can't read an upgraded archive. The archive used to stop such an image, so the upgrade steps say to destroy them.

| As strict | Why |
|---|---|
| `docs/promises.md` | One sentence changed. It divides the cache's 1 s into two halves, and keeps the bound. |
| The fleet's simulation | No check excuses more, no fault has left the draws, and the known seeds keep their old mixes. One seed in five now also plays upgrades, so it draws its other faults less often, and the sweep still has 2,000 seeds. |
| `only_the_check_of_its_time_stops_an_edge_that_wakes_cut_off` | The edge is now cut off from the archive too, which leaves it fewer ways to notice. |
| The other ported scripts | They keep their limits and verdicts. A crash or a missing verdict now fails a script of either kind, where a crash could pass for an expected failure. Four moved to the regressions because they now pass. |
| The three scripts that ran 0.5 beside the new version | They run 0.6, since a rolling upgrade now starts there. The preload that 0.5 stored has a script of its own. |
| `.ci/run` | It runs every step that it did. The libraries' drill is part of `audit`, and documentation tests have their own step. The packages now hold the tests' build of the program, so its build with only its own features is checked and not run. |
| The other tests of products, studios, kept pieces and moves on exFAT | Each removed test has the successor that its author named, or drove only a guess that was deleted. The cases of a moved or copied folder of 0.6 now run on the disk in memory, and not on ext4. |

Every test that the README and `known-issues.md` name exists. All are expected to fail but `members_below_a_jam_keep_their_places_and_keys_but_still_use_little_of_the_link`, which asserts the slowness instead, as it did before. Every expected failure has a row, except three older tests of packets' guards, which are meant to panic.

No added line names an issue's number, a path on the build machine, or how the work was organised. The journal does speak of testers, as it did before.

### What was done about it

The zlib miss has an expected failure, and `studios.md` states it. The script of `--from` has edges of 0.5 again. The relay's timing is among the README's open bugs. The add-on's test wants the exact tree if the folder has its record, and the moved game's checks the refusal. The silent seed's search starts at one that shows it, 1222 must pass, and the forgeries' test excuses no seed. A sweep of 2,500 seeds had three silences.

The changelog no longer claims more of the cache than its half second gives. The counts' losses are listed, but have no expected failure. One more limit was eased while it was being written: the new script of counts through an upgrade with kills asks for 90% of the bytes, where it first asked for 99% and got 97.3%.

After the reading, two tests lost a race each, as [the entry on the checks](checks-as-a-graph.md) says. Nobody else has read those changes, or the ones above.
