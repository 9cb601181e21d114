# Bug 93: The test of a client's limit failed now and then

Found by a whole run of CI on a busy machine, where the line carried 44 MB for a bound of 30.

**Cause.** Six copies of the test's second half ran beside six busy loops, with the gateway's counts sampled each second. Four carried 38 MB in 90 s. In the one that was read, the gateway had measured the client's limit rightly, at 3.7 Mbit/s, and
kept the line to it. But it had done so with 5.9 MB sent, and the client went on until it had 6 MB. The rest came as drips, as documented, which took over a minute with channels running at the limit. In the other two the client had its 6 MB first.

**Wrong guesses.** A trial that took too long on a starved machine, and a limit that was lost during a pause. The samples showed neither.

**Fix.** The product was right, and the test did not do what its comment said. Its client now reads at the same rate for 15 s, against the same bound.

**Test.** `a_clients_pause_and_its_limit_reach_the_line`.
