# Bug 1720: an older command's map kept a dropped relay in after a fork

**Found by** reading what returns of a lost map, while giving maps differences.

**How it showed.** A relay was dropped while the archive was down, and most voters then lost that entry. A `network set` that had begun *before* the drop landed in the new history. When the edge with the lost entry returned, the relay stayed in the map.

**Cause.** A lost map yielded to any map that had landed since the fork. Every other ban yields only to a command that began after it.

**Fix.** A map now follows the same rule. Its command also waits for clones to stop if it takes anything from a relay, as other bans' commands do.

**Test.** `a_dropped_relay_stays_dropped_after_a_fork_though_an_older_command_has_set_the_map_there` fails without the fix. The fleet's simulation now draws relays.
