# Bug 84: a second fleet's changes were lost, and a contradicted edge's titles are given up

**Found by** reading the project's own records.

**A second fleet.** A founder with an empty disk, and a config from before the fleet grew, founds a fleet of its own if the others are out of reach for 2.5 s. It stood down when they called. But it could confirm a
revocation before that, and the first fleet never heard of it.

It now does what a contradicted edge does. It shows the first fleet its marks, which holds that fleet if it has confirmed any recorded change, and passes on its revocations. Only then does it tell the operator to delete its log.

**What stays.** The second fleet is still founded. A machine that is installed afresh from an old folder holds exactly what it held at the first founding, so no rule on that machine can tell the two apart. If only `data_dir` was emptied, the witness file holds it.
Its catalogue is empty, so it serves nothing, but it tells consoles that their title is unknown until the first fleet calls. A founding that needs the operator's word would close this, at the price of `init` no longer making a fleet that starts by itself.

**A contradicted edge's titles.** These were left as they are. The edge's marks hold the fleet, and `restore` binds each lost name to its bytes and asks for it to be published again. Passing titles on unasked could bring back one that the other history withdrew.

**Test.** `a_wiped_founder_that_starts_a_second_fleet_stands_down_when_the_first_calls`.
