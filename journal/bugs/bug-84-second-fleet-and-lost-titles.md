# Bug 84: a second fleet's changes were lost, and a contradicted edge's titles are given up

**Found by** reading the project's own records.

**A second fleet.** A founder with an empty disk, and a config from before the fleet grew, founds a fleet of its own if the others are out of reach for 2.5 s. It stood down when they called. But it could confirm a
revocation before that, and the first fleet never heard of it.

It now does what a contradicted edge does. It shows the first fleet its marks, which holds that fleet if it has confirmed any recorded change, and passes on its revocations. Only then does it tell the operator to delete its log.

**Founding it at all.** Until it was called, the second fleet told consoles that their titles were unknown. A machine that is installed afresh from an old folder holds exactly what it held at the first founding, so no rule on that machine can tell the two apart.
The fleet's own folder can, since `add-edge` keeps it current. Every command now lists its folder's edges as it connects, and empty disks found a fleet only once the fleet's own folder has listed the same edges as the founder's config.
The reinstalled edge waits, and joins by itself when the first fleet calls. On real edges, the old build founded two fleets and the new one only the first, though a named admin with an old folder ran `status` meanwhile.

At first, edges that had lost every disk then showed no hold until a command was run. They now show one at once if a witness file knows of a change.

A time limit in the config was rejected, as it only narrows the window. So was a command of its own, since the documented set-up already ends with `status --wait`.

**Cost.** A new fleet no longer starts with no command at all. An operator who also uses a copy of the fleet's folder from before it grew repeats the first founding in every input, and gets a second fleet that stands down as above.

**Why that can't be fixed.** Take a fleet of one edge, and a backup of its folder. In one run, the fleet never grows, and loses both its machine and the operator's. In another, it grows to three, loses the same two machines, and the other two edges are out of reach.
In both, the operator installs the edge from the backup and runs the same commands, at the same time. Every file, clock and packet is the same, so the edge and the commands do the same. In the first run they must found a fleet, as that is the documented restore.
So they do in the second. Only something that outlives both machines, and that `add-edge` had changed, could tell. That is the other edges, which stand the second fleet down as soon as they reach it.

We weighed these on paper, and each only moves the question.

| Idea | Why it does not help |
|---|---|
| The folder notes that its fleet was founded, and a second founding needs a flag | The first run needs the flag too, and the operator knows no more in the second |
| The folder knows that it is a copy, by its inode | It is a copy in both runs. A folder that is only moved before its first command would also stop working |
| Consoles' receipts | No console need come. One that does shows that a fleet existed, which is true in both runs |
| Dial addresses that the fleet may have grown to | The edges are out of reach |

**A contradicted edge's titles.** These were left as they are. The edge's marks hold the fleet, and `restore` binds each lost name to its bytes and asks for it to be published again. Passing titles on unasked could bring back one that the other history withdrew.

**Tests.** `a_reinstalled_founder_that_is_cut_off_founds_nothing_and_joins_when_it_can` and `a_wiped_founder_that_starts_a_second_fleet_stands_down_when_the_first_calls`, which now needs the old folder too.
