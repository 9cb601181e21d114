# Bug 2415: `replace-edge`, run again, shut out the new machine

**Found by** a tester of the operator's tools.

**How it showed.** A replacement at the same address exited 3 while the archive was down. The operator ran it again once the new machine served, as after any exit 3. It exited 0, and revoked that machine's certificate.

**Cause.** At the same address the edge keeps its number, so the command can't tell a repeat from a second replacement, and it always revoked every certificate of that edge.

**Fix.** It refuses while an edge answers at that address and is not draining. The manual has always said to drain the old machine first. `--force` overrides that only for an edge that has never been replaced, because in a fleet of one or two the first run needs `--force` and exits 3, so its repeat has that option too.

**What is left.** A repeat before the new machine has started still writes a new folder and revokes the last. It says which folder to copy, and no edge that serves is harmed.

**Test.** `tests/regressions/history/repeated-replace-edge-shuts-out-the-new-machine.py`.
