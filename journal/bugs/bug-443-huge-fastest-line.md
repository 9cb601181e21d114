# Bug 443: an absurd `fastest_line` made edges overflow

**Found by** a tester of the operator's tools.

**How it showed.** `network set` took a fastest line of 18000000Tbit. In a build that checks for overflow, each edge that a console asked then panicked.

**Cause.** That rate had no upper limit, and edges double it and add it up.

**Fix.** `init` and a map's file may give at most 1 Tbit/s. Folders, configs and the map in a log are not checked, so that all that is stored still opens.

**Test.** A row of `each_mistake_is_named_with_its_line`. It fails without the fix.
