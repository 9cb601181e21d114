# Bug 707: a hotfix gave live players the coming preload unencrypted

**Found by** the tester of a studio's season.

**How it showed.** The preload was out on a private beta. The next hotfix made a plain patch back to it, which `get --preload` fetched for live players a day early.

**Cause.** A patch back is never encrypted, and a branch's token covered every part of its coming build.

**Fix.** `publish` makes no patch back to a preload, and the leader lists as withdrawn any part that comes after the preview. The first listing of an index withdraws parts that it does not name. Before its move, a branch's token covers only open parts, which also shuts out the plain patches of 0.5. Others are refused as not released, so that a console retries if two edges' clocks differ at the launch.

**Cost.** A rollback to a preload has no patch. Relays keep any plain patch that 0.5 made, until it is withdrawn.

**Test.** `a_preload_has_no_plain_part_whether_left_over_or_added_later` and `before_its_move_a_branchs_token_covers_only_open_parts` in `crates/tidecast-fleet/src/history/builds/tests.rs`, and `no_patch_leads_back_to_a_preload_and_the_newest_build_needs_none_of_its_own`, which fails with 0.5.
