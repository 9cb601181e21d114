# Bug 93: The test of a client's limit failed now and then

Found by a whole run of CI on a busy machine, where the line carried 44 MB for a bound of 30.

**Cause.** Six copies of the test's second half ran beside six busy loops, with the gateway's counts sampled each second. Four carried 38 MB in 90 s. In the one that was read, the gateway had measured the client's limit rightly, at 3.7 Mbit/s, and
kept the line to it. But it had done so with 5.9 MB sent, and the client went on until it had 6 MB. The rest came as drips, as documented, which took over a minute with channels running at the limit. In the other two the client had its 6 MB first.

**Wrong guesses.** A trial that took too long on a starved machine, and a limit that was lost during a pause. The samples showed neither.

**Fix.** The product was right, and the test did not do what its comment said. Its client now reads at the same rate for 15 s, against the same bound.

**Test.** `a_clients_pause_and_its_limit_reach_the_line`.

## A stopped fleet's ports

`a_revoked_admin_stays_out_of_a_fleet_that_is_restored_from_before_that` failed one whole run: as `up` started the fleet again, its last edge exited 1. That edge's log was not kept, and 48 runs in network namespaces of their own passed.
The likely cause, from reading, is that nothing held a stopped fleet's ports, so another test's new fleet could draw them. A claim is now made on a loopback address that nothing serves on, and a test holds it for as long as its folder lasts.
The test is `a_claimed_port_can_be_served_on_but_not_claimed_again`.

## Restarts on a slow disk

`edges_restart_one_at_a_time_with_no_lease_lost` had failed once, on a machine that was waiting for its disk, and slow syncs were only a guess. A preloaded library that delays every sync now shows that they are enough. These are three runs each.

| Each sync | The test |
|---|---|
| No delay, or 0.1 s | Passed |
| 0.3 s or 0.6 s | Its publish just after a stop got no quorum in 4 s |
| 1 s or more | The same, or the fleet was not founded in 60 s |

The test makes one try, where a command tries again. On the real programs, a `reschedule` just after the leader's death was confirmed in 6, 11 and 20 s, with every sync at 0.3, 1 and 2 s. That is one run each.
The test is unchanged, so it still fails on a disk that slow. That the one failure had this cause can't be shown, since its output was not kept.
