# Bug 847: `watch` showed nothing to do for a fleet that had lost changes

**Found by** the tester of operators' tools.

**How it showed.** An edge and its archive were rolled back, so a withdrawn title was served again. `status` warned and exited 1, and the page was clean.

**Cause.** The command `status` added two findings of its own to the shared verdict: how the folder's history compares, and which old archives lack a mark.

**Fix.** Both commands pass those to one function. `watch` compares beside its looks at the edges, and writes neither the folder nor a mark.

**Cost.** `watch` reads the folder's whole history every 10 s, so a loss can take that long to show.

**Test.** `every_change_and_a_read_only_status_fail_on_a_fleet_that_has_lost_a_removal` now reads the page too. It was seen to fail without the fix.
