# Bug 702: a command that looked needless wrote nothing, and an older one then won

**Found by** the tester of the core, the tester who recorded fleets under faults and the tester who followed up the other reports' leads.

**How it showed.** `network set` of the map in effect exited 0, and an earlier map that waited for the archive then replaced it. A delayed `revoke` landed after an `unrevoke` that had exited 0.

**Cause.** Both commands compared their wish with the served catalogue, and sent only the difference. With no entry, the guard had nothing by which to defeat the older command.

**Fix.** They always send the whole edit.

**Cost.** An entry for a command that changes nothing, which therefore exits 3 while the archive is down. An `unrevoke` of only consoles that were never revoked is still refused as a slip, and so defeats nothing.

**Test.** `the_map_in_effect_replaces_one_that_waits_for_the_archive` and `letting_in_a_console_that_is_back_in_makes_an_entry_that_defeats_a_delayed_ban`, which fail with 0.5. A test of `map_changes.rs` had asserted that an unchanged map makes no entry, and now asserts that it makes one.
