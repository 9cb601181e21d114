# Bug 2276: refusals were stored under some names and recalled under others

**Found by** testers of launchers, over several rounds. Bug 1810 has the earlier patches.

**What happened.** In an outage the mirror still served a refused player who preloaded a withdrawn build, asked by a second branch, or named a build that had been rolled back. An install that was already on the mirror ignored a ban that another run had stored. Another user who took the name `tidecast-UID` kept every refusal from being stored. In the other direction, one answer that the fleet was full barred the mirror for good, though anyone on the path can forge a probe's answer.

**The cause.** Storing, recalling and lifting each had a list of their own, and a store that could not be used counted as empty.

**The fix.** `launcher/names.rs` has the one list. Each name on it says which reasons it shares with the install, so `NotReleased` never crosses from a build to its preload. Refusals are recalled on the mirror too. If the scratch folder is another's they go to the home folder, and with neither the mirror is barred. We kept the scratch folder first, so that launchers of 0.7 on the same machine share the files.

A branch file now also lists its *peers*: for a branch the others that lead to the same build, and for a build on no branch those of its product. That is a list of its own, since fewer reasons cross from a peer than from a build's branch. Bug 1810 left these cases because the player may own the second branch. So a want of entitlement does not cross to a name that the player's token lists. Reading the token had failed as a reason to bar, but as a reason to spare it can only leave things as they were.

A full fleet's refusal ends after a minute, is stored only if it came on a connection, and never replaces a stored ban.

**The cost.** A player whose token has no list, and who is refused a beta by their key's prefix, waits for the fleet while `live` has the same build. Peers appear only once 0.8 has refreshed the export.

**The tests** are those of `launcher/refusals`, `a_branch_file_lists_the_branches_whose_refusal_may_cover_it`, `a_full_fleet_bars_the_mirror_for_a_minute_and_shortens_no_other_bar`, and the scripts `refused-player-asks-by-a-second-branch.py`, `ban-does-not-stop-another-install-on-the-mirror.py` and `another-users-folder-in-tmp-lets-a-banned-player-in.py`.
