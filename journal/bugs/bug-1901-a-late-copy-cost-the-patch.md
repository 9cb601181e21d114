# Bug 1901: a player gave its patch up while the mirror was still being copied

**Found by** a model that tested mirrors, before any release had them.

**How it showed.** The manual's one `rsync` copied the branch files before the titles. A player who updated meanwhile took 63 MB in place of 8 kB.

**Cause.** An update does without a patch that is unknown for 2 s, which suits edges. A copy to a CDN takes minutes.

**Fix.** A mirror's patch counts as unknown only once the full title's hash list is there, since until then there is no other route to take. The manual copies the titles first. In another order, a patch that comes over 2 s after the full title is still given up. To wait for every patch that an index lists would strand players at a mirror that has lost one.

**Tests.** `a_player_waits_for_its_patch_while_the_build_is_still_being_copied`.
