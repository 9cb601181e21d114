# Bug 700: a build's parts were served after its withdrawal, or kept another release time

**Found by** the tester of a studio's season, the tester who recorded fleets under faults and the tester who followed up the other reports' leads.

**How it showed.** In six ways. A `withdraw` that was interrupted left the parts served. With a far archive, one of 19 parts was served over 26 s after the withdrawal. A publish that overlapped a withdrawal added a released patch back. An unconfirmed publish brought a withdrawn full title back. A repeated publish left one patch held. A refused publish left its full title released, and `withdraw` could not find it.

**Cause.** A build was several titles that only the command tied together. It sent one edit for each, from a list of the served catalogue that it had read earlier.

**Fix.** The leader expands an edit of an index into ordinary verdicts for every part, in one entry (`history/builds.rs`). A new part takes its index's time, is listed as withdrawn if its build was withdrawn after the command began, and is refused under the name of a branch or a single file. Each edge also holds any part whose index is absent, withdrawn or later, when it makes the catalogue that it serves. The command still finishes the parts one by one if it finds that a leader of 0.5 has left them.

**What else was weighed.** The first design stored each part as held until its index came, and had a new leader sweep up what 0.5 had left. A leader of 0.5 that took over would then have left a build's parts held, and a preload from a publisher of 0.5 would never have opened. Holding parts where they are served stores nothing, and also covers old histories and bans that return from a lost history. A publisher of 0.5 fails if a part's answer differs from its request, so an edge answers for a part with what was asked.

**Cost.** One pass over the titles whenever the served catalogue changes, and one more read at the end of a command. An interrupted publish keeps its room until it is withdrawn.

**Test.** The first five in `crates/tidecast-fleet/src/history/builds/tests.rs`. The seeds of `tidecast-fleet-sim` now have a studio with overlapping commands and a plain model, and `a_build_that_is_changed_without_its_parts_is_seen` shows that they catch the old behaviour. `tests/known-issues/clients/builds-during-an-upgrade.py` mixes both versions' edges and commands.
