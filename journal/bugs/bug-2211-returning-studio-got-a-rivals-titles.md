# Bug 2211: a studio that returned got the titles that an admin had published for its rival

**Found** when bug 1465 was mended, and left open then.

**How it showed.** A restore forgot the studio `hawk`. The operator issued `hawk-forge`, and an admin published a title for it. An edge then returned with a title of `hawk`, which took the rival's place and could read that title.

**The cause.** A rival kept its place only if it had published something itself, and an admin's title names no studio.

**The fix.** A rival also keeps its place if the fleet has any title whose name both studios would own. An operator who replaces a studio on purpose still can.

**The cost.** The lost title then does not return, as when the rival has published. `status` names it. We chose that over showing one studio's unreleased title to another.

**Test.** `a_studio_that_returns_gets_no_title_that_an_admin_published_for_its_rival`.
