# Bug 2023: a console's retries grew with the size of the fleet

**Found by** [the run of five million on 48 edges](../the-morning-on-48-edges.md), which collapsed when a site was lost. The other edges dropped 6 million datagrams a second, and counted over 4 million holders for 1.2 million orphans.

**Cause.** A console went once round the fleet in the time that its key had left, so with 48 edges it showed its pass to another every 80 ms. A full edge answers later than that, so several served each need. Its probes kept the same pace. An edge's share of the storm therefore went with the whole crowd, and no run on up to nine edges could show it.

**What was rejected.** A plain limit of eight tries would lose about one key in 60 when 16 of 24 edges die.

**Fix.** The first three tries go at the pace of a fleet of eight, and so do all while any edge is heard. Only a console that hears none hurries round the rest. One that has blocks also probes as in a fleet of eight.

**What is left.** A console with no blocks still probes the whole fleet in 4 s until an edge answers, as promise 3 needs. The five million were not run again, and the simulation's edges answer late but drop no pass.

**Tests.** In `an_orphan_asks_a_large_fleet_no_more_often_than_a_small_one`, an orphan showed its pass 0.19, 0.24 and 0.38 times a second with 3, 24 and 48 edges. It now does so 0.19, 0.21 and 0.21 times. Its consoles are queueing, so their probes were steady already, and `a_console_that_has_blocks_probes_a_large_fleet_as_it_would_one_of_eight` covers the others.
