# Bug 500: A cache with a slow client lost its title

It is what the fix of [bug 406](bug-406-title-was-evicted-between-slices.md) left.

**How it showed.** A client read a title through nginx at 120 kB/s, from a store with room for one. A request for another evicted it, and nginx cut the client off. On a full disk, no pause was needed.

**Cause.** nginx asks for a slice only once its client has taken the last, which took longer than the 5 s that a title was kept. And only `--store-size` heeded those 5 s.

**Fix.** The gateway notes runs of adjoining slices. One that has not reached the title's end keeps its room for a minute, which is as long as nginx waits for a client.
A full disk has the same rule, and a request that it holds up gets 503, not 507. That client now gets its title, and the other is served after it.

**Cost.** If such a client gives up part way, a title that needs its room gets 503 for up to a minute.

**Tests.** `a_cache_that_pauses_between_slices_keeps_its_title_in_a_full_store_and_on_a_full_disk` fails on the old code. `a_client_is_awaited_for_a_minute_unless_it_has_had_the_last_slice` has the rule.

**Still open.** A cache does not say that its client has gone, so some pause must end the wait. After one slice alone that is still 5 s, or any short range would have other titles refused.
`a_cache_that_pauses_after_its_first_slice_or_for_a_minute_is_still_not_awaited` asserts both.

## What the tester of that fix found

All came with the fix, and each test fails without its own change.

- **A withdrawn title kept its room**, so its hotfix got 503 for 52 s. A name's runs are now forgotten when the fleet refuses it. The test is `no_room_is_kept_for_the_next_slice_of_a_withdrawn_title`.
- **A cancelled title's room cut off a running client** when the disk filled. A download that has begun takes such room again, and only a newcomer waits. The test is `a_running_download_whose_disk_fills_goes_before_a_slice_that_may_never_be_asked_for`.
- **A finished title kept its room** if its last piece was too large for a slice. Any adjoining range now ends a run. The test is `a_last_piece_that_is_too_large_for_a_slice_ends_the_wait_too`.
- **After that change, 1,024 small reads pushed a live run out.** The run whose wait ends soonest now goes first. The test is `no_number_of_other_reads_pushes_a_run_out`, which alone was not run without its change.
- **A run that met another client's finished one lost its title at once**, as it looks like one client's pieces out of order. Every slice short of the end has its 5 s again, which the test of the rule now asserts in place of none.
- **Those 5 s then held a full disk for a withdrawn title too.** A refusal now ends them, and `no_slice_of_a_refused_name_is_awaited` fails without that. They stay for a finished title, so the next title's first slice took 5.1 to 5.3 s on a full disk, where it had taken 0.5 s.

One more is open. A run takes its last reader's name, so a ban on one of two names for the same bytes can end the other's wait. `a_run_that_a_refused_name_has_joined_is_still_forgotten` shows it.
