# A check of the tests that the new links changed

**The problem.** Links, the rate controller and admission were redesigned, and a replacement can ask less than the test before it. So a model that wrote none of the code compared each test, scenario and simulation model that changed since b9b47a34 with its successor. The check was by reading only, up to 8ff1f1bd.

**Most successors are as strict.** No seed was swapped, no ceiling of [Lucky seeds](lucky-seeds.md) was raised, and no test became an expected failure. The simulations draw every fault that they drew, and the audit still recomputes every symbol. No promise is weaker. Each known issue that was removed has an ordinary test behind it. That of exFAT was closed by refusing another user's mount.

The simulation now tells a console of an old querier and of the other address family. A real console learns both too, and scripts under `tests/regressions/homes` play them. A simulated memory comes from a download that is played first, on an idle line, which is the best case. Older tests play with none.

## The looser ones

| Test or claim | How it was loosened | Restored? |
|---|---|---|
| `two_homes_are_no_verdict…` | It had no successor | Yes |
| `liars_cannot_hide_what_an_honest_witness_gets` | Its four liars no longer claimed higher layers | Yes |
| `a_witness_keeps_telling_of_a_crowded_link…` | It had no successor | Yes, against the sampler |
| `a_download_that_starts_later_behind_a_policer…` | Its known issue was removed, though three of its four seeds had no rival, and another seed failed | Yes. It plays eight seeds, and four must have a rival |
| The known issue of a start that overfills | It was narrowed to first downloads, but a later one may drop 1% behind a deep policer, where the bound is 0.3% | The row says so. The test's 1% stays |
| The known issue of a hard disk at 400 Mbit/s | It was removed, with a test only at 300 | A narrower row is back, with no test |
| Promise 1 | It lost the sentence that only proven bytes are handed over | Yes |
| `five-million.toml` | It lost its lossy crowd, and its bounds on whole consoles' waits and twins' stretch | Yes, with 17,500 lossy homes for 350,000 |
| The same | It has 20 minutes for 18, a backbone of 100 Gbit/s for 24, and four smaller titles. A stretch of 1.22 became 1.15 times a fluid bound. Its eMMC and hard disks have no bound | **No.** It gained two faults and access links, and consoles start from nothing |
| `strain_at_every_handout_of_keys_keeps_newcomers_out…` | It has no successor, as strain is no longer remembered | **No**, by [design](spare-time.md) |
| `a_stuttering_host_replaces_those_who_leave…` | Such a host now admits everyone | **No**, by the same design |
| `parts_give_way_to_unicast_only_until_they_have_members` | Its second assertion is reversed | **No**, by design |
| `those_that_hold_the_highest_layers…` | It takes three holders, where two did | **No**, so that two liars can't move the loss |
| `one_consoles_trial_opens_layers_on_every_edge` | A trial opened layers in 1.2 s. A cut now ends by itself within 7.7 s | **No.** Trials are gone |
| `a_crowded_links_queue_is_not_long_taken…` | The console is now told of each overflow, and fails if it is not | **No**, by [design](common-loss.md) |
| The manual on the feed | It must be sent again once most disks are lost, where it said every disk | **No**, by [design](bugs/bug-1801-what-a-tester-found-in-the-feed.md) |
