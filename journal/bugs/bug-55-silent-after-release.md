# Bug 55: a console that waited for a release was silent after it

The testers of overload and of histories found three forms, with 11 to 84 s of silence.

| Form | Cause | Fix | Silence now |
|---|---|---|---|
| The home blocks QUIC | The wait reset the console's clock at every turn, and that clock also decided on tunnels. | The clock starts at the named time. The search for an edge decides on tunnels. | 0.4 s |
| The console went back from a tunnel to UDP | It sent nothing, so the edge sent the offer down the closed tunnel. | It pings on every change of path, and closes the tunnel only once a full-sized packet has come by UDP. | 1.5 s |
| A NAT rebinds just before the release | The console had counted no silence, so it hid the edge's `Congested` as no news. | The same clock. | 6.5 s, before the check below was moved |

The simulation then showed that a check 4 to 6 s after the release is too late. Finding the edge silent takes 2 s, and finding that only probes pass takes 2.3 s more. The check now goes after 2 to 4 s.

A waiting console does not complain or hurry, since an edge ignores its complaints and takes seconds to make a crowd its offers. It leaves an edge that has made neither offer nor refusal 10 s after the release.

**Cost.** A console that has no offer 2 to 4 s after the release sends one packet, where it used to wait 2 s longer.

**Tests.** `silence_counts_from_the_release_time`, `an_early_release_ends_the_wait_that_the_edge_named`, the two tests of waiting consoles in the simulation's `tunnels.rs`, and the `waits` trial.
