# Bug 323: three restores did not finish, or left the backup unused

**Found by** the tester of the operator's commands.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `max_outage`, the recent backup of a replaced lone edge served by itself, and an empty fleet was founded beside it | It led at once, and so was taken for an edge that was [never stopped](bug-35-restore-after-changed-edges.md) | An edge that is alone in its log must be from a backup. When its successor calls, it holds the fleet and lets the present edges join | `even_if_max_outage_lets_it_lead` |
| The backup's edge waited unseen for its successor, which had left too | Its last config listed that edge | A config does not count for edges that the fleet's folder shows to have left | `or_its_config_lists_a_successor_that_has_left_too` |
| A fleet that resumed with no recorded change was held again at each restart | A witness file's mark was only ever replaced by another | The file is removed if the fleet serves with no mark | `a_mark_that_was_given_up_holds_no_fleet_again_though_the_log_has_no_other` |

**Cost.** None was found. Such a lone edge still serves its backup until the first command, as `max_outage` allows.
