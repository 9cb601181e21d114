# Bug 9: a pause, or a lack of descriptors, made an intact title lost

**Found by** the testers of the core and of overload.

**How it showed.** The only edge with a copy was paused for 40 s, and downloads ended for good with `Lost`. The same happened within 5 s when a crowd on HTTPS left the edges no file descriptors.

**Cause.** Two kinds of ignorance were read as knowledge. A majority that lacked a block for 30 s was enough, though new edges vote before they have any title. And every failed read was damage, which an edge reported to its peers as lacking the block.
The descriptors ran out because the store kept 255 open whatever the limit, beside the half that HTTPS may take.

**Fix.** A title is lost only when every edge of a current catalogue has said for 3 s that it lacks the block, the asker included. An edge says so only of a block that is absent, fails its proof, or fails to read while the disk gives another block.
That last rule tells a bad sector from a disk that may come back. Otherwise the title is *unavailable*: stalled consoles are told to try again, and a new fault pages the operator.
A lack of descriptors or memory marks no damage, the store keeps to a quarter of the limit, and it closes another copy when it can't open one. A disk that has turned read-only is opened for reading.

**What would not have worked.** Only dropping the majority rule. A console that lacked the last block would then have waited with no word, and the operator would have had no alert.

**Cost.** If the only edge with a block is gone for good, downloads retry until the operator removes that edge, replaces its disk or publishes again.

**Tests.** The edge's `a_title_is_not_lost_while_an_edge_that_may_have_it_is_away` and `a_title_is_not_lost_while_the_disks_that_have_it_fail_every_read`, the store's `a_lack_of_descriptors_or_memory_is_no_damage`, and the sender's
`a_console_that_stalls_on_an_unavailable_title_is_told_to_try_again`. The store's test of the 30 s rule asserted the bug, and `an_object_is_lost_only_once_every_edge_has_kept_saying_that_it_lacks_a_block` replaces it.
