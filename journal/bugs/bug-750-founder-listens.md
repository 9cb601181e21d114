# Bug 750: a restored first edge started alone, and served banned consoles

**Found by** the tester of the known issues.

**How it showed.** A fleet grew from one edge to three and confirmed two bans. The first machine was restored with the archive. It founded a group within 200 ms and served both targets, and the two voters that had the bans stopped.

**Cause.** A founder asked only the edges that its history or config named. The later edges dial every 2 s, and their leader looked for a rollback every 4 s, so they lost the race. Their bans were then stranded, since only members could propose.

**Fix.** A founder listens for 2.5 s from its start, or from a long jump of its clocks, and consults every edge that has called it. Edges with no vote now ask around too, and the leader looks at its last entry three times in 4 s. A longer partition beats any wait. So an edge that the winning history does not know, or that has stopped at a conflicting `Start`, sends its lost changes to that history's voters. That needed no new message, since a leader takes proposals from any certified edge that it has not removed.

**Cost.** Every cold start takes at least 2.5 s, where it took 0.2 s. New fleets can't be excused, since a backup may date from `init`. The wait overlaps the first read, so the simulated start from an archive 1 s away keeps its bound.

**Test.** `a_founder_waits_for_edges_that_take_2_s_to_dial_it`, which also sees the breach with the rule broken, `so_does_a_founder_whose_config_is_rolled_back_too` and `edges_that_a_second_history_has_left_out_give_it_their_bans`. An old disk in a seed now comes with its old config, and a seed may leave a change with a single voter in reach. One seed in 700 then ended stuck, such as 412. Each had lost the archive and most voters' copies, for which the manual asks for `--give-up-later-changes`, and the simulated operator had no such flag. It now uses that in those runs alone, and the checks still allow no confirmed change to be lost.

What remains can't be fixed. A power cut at some moment, and a ban followed by a restore to that moment, leave the same bytes on every restored machine. If no edge with the ban can be heard, a fleet that starts unattended after the first must start after the second. The same holds for a cloned quorum with no archive in reach, and for a pause that no clock shows.
