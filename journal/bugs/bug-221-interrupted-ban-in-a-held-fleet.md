# Bug 221: in a held fleet, `restore` made an interrupted ban that had been lifted since

**Found by** the tester of the new record.

**How it showed.** A `revoke` was interrupted before the log took it, and another admin then let that console in. After the next hold, `restore` revoked it again, and advised nothing.

**Cause.** An intent had only the index that its command had seen. A restored log uses its indexes again, so a held fleet could not compare them, and made every ban.

**Fix.** A file's name now has the term too, which is never used twice. If the log has that entry, and an edit of the same thing after it and before any hold, the command can't have taken effect, and it gives way.
If the lift was lost as well, the ban is made, since a restore makes no lift, and the lift is listed as `To check:`.

**What can't be ordered.** A `revoke` that reached no edge leaves the same files and the same log whether it came before a lift or after it. Only the admins' clocks differ, and bug 24 shows what trusting those costs. Its ban is made.

**Weighed and dropped.** Comparing the indexes alone loses a ban if the fleet is restored from an older backup and then from a newer one.

**Cost.** The log keeps the start of its last 1,024 terms.

**Tests.** `records::in_a_held_fleet_an_interrupted_ban_gives_way_only_to_a_lift_that_is_known_to_be_later`, and `stamps::a_log_vouches_for_what_followed_an_entry_only_if_it_has_that_entry_and_up_to_a_hold`.

## Does that make a refused command take effect?

No. With every edge down, the real `revoke` tries for 90 s and then says "the fleet did not confirm it. Some may be revoked". `status` warns that `restore` would finish it, and `restore` does.
One that says "Nothing was revoked", as for a revoked admin, leaves no intent, and `restore` makes nothing of it.

Reading that path showed one gap. The removal of a refused command's intent was not synced, so a power cut on the admin's machine could have brought it back. It is synced now. `records::an_intent_is_synced_before_it_has_its_name_and_so_is_its_removal` checks the calls with `strace`, and fails without either sync.
