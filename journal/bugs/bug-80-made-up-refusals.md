# Bug 80: a waiting console made up refusals

The tester of overload and limits found it. Consoles waited for a title that was not yet published, and their lines then lost every packet for 70 s. The lab passed the run, with a longest silence of 0.2 s.

**Cause.** The console told its application `UnknownTitle` each time that it *sent* its check, and reset its own clock at every turn of the wait. The lab took each event for an edge's word.

**Fix.** The edge answers a check with `Wait` again while the title is unknown, and the console tells only what it hears. Its clock starts when the named time ends. The same run now exits 1, with 49.4 s.

**What failed.** The first fix repeated the refusal when the edge *acknowledged* something after a check, which needs no change to edges. The simulation's new check of refusals caught that in 5 of 400 seeds of `waits`.
The acknowledgement was of a later ping, the check itself was lost, and the title had been published meanwhile. An acknowledgement shows that an edge is there, and nothing about the title.

The same check found two stale refusals that cut a named wait short: `Busy` for a complaint that had overtaken the hello, and `Overloaded` from another edge that a passing search had probed. Neither is told during a wait now.

**Cost.** One small message and its acknowledgement in 25 s, for each console that waits for an unknown title. An edge of 0.3 does not answer, so a new console changes edge every 35 s there.

**Tests.** `an_unknown_title_is_refused_again_only_when_the_edge_has_answered_a_check`, and `check/refusals.rs` in every run of the simulation.
