# Bug 768: a long list or a restart of the archive's machine held up a start

**Found by** the second tester of recovery.

**How it showed.** After a long list of bans, a start took 35 to 122 s at 50 Mbit/s. When the server's machine lost power under a write, a start or a confirmation waited 60 s with no fault shown.

**Cause.** Each read fetched the last 32 entries again, whatever their size. And a connection whose request had been acknowledged sent nothing that could be reset.

**Fix.** A large entry that the reader has is taken on the word of the next one, which holds its hash. The last of each run is always fetched, so a fork still shows. Connections to the server are probed after 2 s.

**Cost.** Damage to such an entry is left to the leader's round of checks, as for older entries.

**Test.** `a_start_after_a_long_list_reads_little_of_it_again`. The restart of a machine was played only on the real programs.
