# What sweeps of fault seeds found

## The problem

The tests run 240 seeds of the simulation's `faults` trial. Faults that need three things to go wrong at once show about once in
5,000, so 28,000 fresh seeds were run, on three builds in turn. Seven failed, all on promise 3. None showed a wrong byte, a reused nonce or a late lockout.

## What was fixed

| Seed | Cause | Now |
|---|---|---|
| 33496, 52865 | One answer that an edge was full put the console on the slow probes of a queue, 1.5 s apart, until its next block. It kept them after an offer, or after `NoQuorum`, and spent them on dead edges | An offer or any other refusal ends the queue. Every other slow probe goes to the edge that last answered |
| 46371 | A lone edge restarted just as heavy loss began. With its channels stopped the console had no sign of loss, and so no reserve of packets | The edge's stateless resets show that it is up, which frees the reserve |
| A scenario made from that one | A rest of under 4 s that a full edge named was not passed to the application, and the slow probes after it took 7 s more | Every such rest is passed on |

Two harsher scenarios measure the fixes. Each has 20 consoles, and from the moment of the fault the backbone loses packets both ways. These are the runs, of 40, in which some console was silent for over 10 s.

| Fault | Loss | Before | After |
|---|---|---|---|
| The only edge is dead for 1 s | 33% | 21 | 5 |
| Two edges of three die | 33% | 11 | 8 |
| | 20% | 1 | 0 |

Only the first row's change is beyond chance.

Another 10,000 fresh seeds then all passed.

## Options that lost

| Option | Why not |
|---|---|
| Free the reserve when a console that is running out of time hears that an edge is open | Built. The first row had 5 failures with it and 3 without, and the others were the same. Most such consoles never get an answer at all |
| A reset key that outlasts a restart, so that a console knows its connection to be dead | Not built. quinn sends 50 resets a second at most, which is nothing to 100,000 consoles |
| Let every console hurry its probes as its 10 s run out | Not built. That is 12 packets a second from every console in an outage, and `outage-recovery` allows 2.5. It is how [an overload once outlasted its cause](retry-budget.md) |

## What is left

| Seed | Cause |
|---|---|
| 35353, 60778 | An edge dies, and then a line that had looked clean loses 10 to 16 packets in a row on the way up. The simulation counts a burst in packets, so at two packets a second it lasts the whole 10 s. Only the last option above would help |
| 66492 | A console's process is killed after 4.9 s of waiting, and the next one waits 5.1 s. The check adds the two, and the second process can't know of the first |
| 61700 | A gateway caps multicast at an eighth of the line. The console took the cap for the line's rate, and got blocks too slowly to finish in the time allowed. Later changes redrew this seed's luck, and the cause was not mended |

## A line that turns bad as its channel dies

In seed 2126 of `recovery`, two edges of three die. The line then loses 30% in bursts, and is cut four times. With its channel gone the console sees no loss, so it has no reserve.

At cb3f9c1 it finished a handshake, and then repeated its last packet only every 2 s. A finished handshake now frees the reserve. The seed still fails, as every probe to the live edge is lost.
These are 120 runs of 20 consoles with the same deaths and loss, and no cuts.

| Option | Runs with a breach | Seed 2126 |
|---|---|---|
| As it is | 1 | Fails |
| A probe every 0.7 s once time is short | 1 | Fails, after six probes to the live edge. Not kept |
| That, and fewer probes to the console's own edge | 23 | Fails. Not kept |

Only a blind hurry would help, which is ruled out above. **The seed is known to fail**, and is not in the tests.
