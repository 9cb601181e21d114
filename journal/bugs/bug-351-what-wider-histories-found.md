# Bug 351: six faults that wider random histories found

**Found by** widening the property test of restores to what testers had found outside it. It now also draws a past under 0.3, maps with relays, power cuts, 18 repeats of a command, resumes that wait,
and admins whose folders are gone after a takeover. It does not draw the limit on revocations, receipts or the naming of shared keys, which have their own tests.

| How it showed | Cause | Fix |
|---|---|---|
| `restore` advised a lift against a newer ban | Bans past the 16th share one mark, and the lift named it | Such a lift is only ever `To check:` |
| An `unrevoke` that was paused across a restore lifted a ban that it never saw | The same mark | A command must also name the sum of the marks behind it |
| `restore` advised adding a key that 0.3 had removed | The ledger has no removal of 0.3 | The guard's note of the edit counts as one |
| A ban of 0.3 was lost after a takeover | Its copy had the mark 0, which a lift of another old ban cancelled | The copy gets a mark of its own |
| A relay that 0.3 had dropped came back after a takeover | The log did not know of it | A takeover records which relays there are |
| A lost title's name was free again after a takeover | Only listed titles were copied | Those that `restore` advises publishing are too |

Other failures were the model's. It did not know that a lift which sees a copy of a ban comes after that ban, or that a lift of 0.4 is newer than any ban of 0.3.
It no longer expects copies to be kept after an interrupted withdrawal or a takeover.

**Cost.** After a restore from before a takeover, a later lift of a ban of 0.3 is `To check:` and not `To do:`.

**Tests.** `restores::nor_does_one_with_an_upgrade_maps_power_cuts_daily_lists_and_admins_who_leave`, which then passed on 30,000 fresh seeds. It has its own model of a takeover, so the real one is tried by
`records::a_takeover_keeps_out_a_relay_that_the_log_never_saw_dropped` and `resuming::an_admin_who_is_revoked_in_one_hold_is_not_awaited_in_the_next`.

## More that a takeover missed

A tester then found that a relay or a token key that was narrowed under 0.3 came back wide, and that a key removed under 0.2 came back. A takeover now records each relay's prefix and each key's settings too.
The test above has the narrowed key, and `records::a_takeover_keeps_out_a_relay_that_was_narrowed_and_a_key_that_was_removed_with_no_trace` fails without either of the other two fixes.

The name of a title that was withdrawn and then lost was not copied either. That is [bug 355](bug-355-takeover-frees-a-withdrawn-name.md).
