# Bug 53: a block that took over 20 s was never finished

The tester of overload and limits found it. Fifty consoles shared 4 Mbit/s with no fault, and kept 0.8 of 44.8 MB.

**Cause.** Only whole blocks counted as a sign that an edge was of use. After 20 s the console moved, and dropped what it had of the block. The rule was off under any cap, so a capped console never left an edge that only said `Busy`.

**Fix.** The console notes when the last piece of an unfinished block or hash list came. It leaves a useless edge only 40 s after that, which outlasts one turn at 1 kbit/s. It also does not take its edge for silent while pieces come,
since on a slow line the acknowledgement queues behind them. Caps need no exception now. The crowd keeps 39.8 of 47.5 MB in 100 s, and the rest is one unfinished block each.

The same mistake was in two other places. `get` gave up after 60 s without a whole block, and a line passed its turn on after 20 s without one. Both count pieces now.

Pieces do not stop the console's complaints, or its application would hear nothing for a minute. A block is not resumed at another edge, as a failed proof could then be either edge's fault.

**Cost.** An edge that stops in the middle of a block, and still answers `Busy`, is left after 40 s and not 20.

**Tests.** `an_edge_is_kept_while_pieces_of_a_block_come_and_left_once_they_stop`, `a_cap_keeps_no_console_at_an_edge_that_is_only_ever_busy`, `a_download_keeps_the_line_while_pieces_of_a_block_come`, and the `thin` trial.

That trial has no line of 40 kbit/s. Its uplink takes 2.4 s for each packet of a handshake, and a newcomer's repeats kept it silent for over 10 s in 3 of the first 30 seeds. That is [not mended](bug-88-silences-and-sweeps.md).
