# Bug 13: `status` and `/health` looked well while nobody could be served

**Found by** the tester of the operator's commands.

**How it showed.** With the edges cut off from each other, `status --wait` exited 0 for 17 s while every download was refused. A lone edge whose certificate had expired looked well for good.

**Cause.** Health had its own rule, which asked only for a key. Admission also asks for a majority's heartbeats and a current catalogue, and a console asks for a valid certificate.

**Fix.** At each turn, each shard notes the result of the function that admits consoles, with the time. Health is `no quorum` if any shard says so or the catalogue is not current, `stalled` if a shard has not turned for 3 s, and `expired` by the fleet's clock.

Two leads had the same mistake. `status` took voters, titles and the hold from the longest log, which may be of another history, and now prefers edges that are current. And `status --wait` exited 0 when its check for lost changes failed or was skipped.

**Left as it was.** An edge that sends consoles to fitter edges because of its disk is `degraded`, which is a 503, and still counts toward the majority. It votes, and it takes consoles again when no other edge is fit.

**Cost.** An election that outlasts 2 s now shows in health, as it does to consoles.

**Tests.** The edge's `health_is_what_the_shards_would_tell_a_console`, `an_edge_is_not_healthy_once_it_stops_admitting_consoles` and `an_edge_with_a_longer_log_that_no_majority_confirms_does_not_speak_for_the_fleet`,
and the commands' test of expiry and `a_fleet_is_not_ready_if_the_record_of_its_changes_cant_be_read`.
