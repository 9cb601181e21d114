# Bug 912: edges stopped for an estimate, with memory to spare

**Found by** the tester of the fixes to long lists. The fixes for bugs [900](bug-900-lists-stop-every-limited-edge.md) to 903 caused it.

**How it showed.** An edge that had stored 24 repeats of a long list did not start after its upgrade. Nor did one with eight threads in a control group of 512 MiB.
Bans that returned after a seeding stopped every limited edge.

**Cause.** One cautious estimate both refused edits and stopped edges. Caution is right for a refusal, which loses nothing. But an upgrade and a seeding bring histories that no leader has judged.

**Fix.** The estimate now only refuses. An edge measures what it has left under each of its limits, and stops only if the next entries would not fit in that. It reads fewer of the archive's objects at once when it is short,
and writes its copy in pieces of 4 MiB. Under a `ulimit` it still stops for a count of bans, since a later `publish` would otherwise abort it. That count has no margin, and is over twice what lists may bring.

**What failed on the way.** The first version copied a migrated fleet's first entry of 130 MB before it measured, which brought back the abort of [bug 903](bug-903-small-edge-aborts-on-a-large-history.md). That bug's script found it.

**What we did not do.** Holding back the bans that return would have kept the edges within the estimate, and let revoked consoles in.

**Cost.** A limited edge reads its use of memory once for each 64 KiB of history. An edge that 0.5 had brought within 24 MiB of its `ulimit` does not start. Several seedings in a row can still pass the count.

**Tests.** `an_edge_runs_with_more_bans_than_a_list_may_bring_and_single_ones_still_pass`, and the scripts `returning-list-stops-every-edge`, `upgrade-stops-an-edge-with-repeated-lists` and
`upgrade-stops-edges-in-a-roomy-control-group`. The scripts were seen to fail without the fix.
