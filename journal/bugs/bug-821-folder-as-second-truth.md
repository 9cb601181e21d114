# Bug 821: commands trusted a folder's old list of edges

**Found by** the tester of backup and recovery.

**How it showed.** `certificate renew` left a running edge out and exited 0. `status` never learnt of a tenth edge, and a studio's learnt of none. After one refused `replace-edge`, a folder never learnt of the edge whose number it had tried.

**Cause.** Only some commands followed the fleet, only by rewriting the folder, and only for numbers above the folder's counter. `status` compared the folder with the voters.

**Fix.** Reports and the read that begins a change now name the members, and commands use them from memory. Without a majority, only later numbers and removals are believed, since the edge may be older than the folder. The first design undid a refused addition. Telling the fleet before writing the folder is simpler, and also holds if the command is killed between the two.

**Cost.** A report grows by each edge's addresses. `status` with an old folder that it can't write asks twice.

**Test.** `folders_from_before_an_edge_was_added_all_work_with_it`. An older test expected `status` to fail with another user's outdated folder. It now expects the right answer and an unchanged folder.
