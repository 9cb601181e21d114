# An edge finds its own limit from how long datagrams wait

## The problem

The run of a million consoles collapsed when the edges' hosts ran out of CPU. After retries had been given a budget, we tried that again
on purpose: three edges on one machine of one core, and 44,000 consoles of `fleet-2m.toml` arriving in 60 s. The fabric, the tunnel and
the machine's own host take 0.6 of that core, and the rest carries about 8,000 members. It collapsed as before.

An edge refused newcomers only when a thread was 95% busy. No thread ever got more than a tenth of a core, so it refused nobody.

## What was tried

Each row is one run, with all the changes above it, and names the commit in which its change landed. Each was stopped once its outcome was plain.

| Change | Stopped at | Connections on an edge | Complete | Longest silence | What was wrong |
|---|---|---|---|---|---|
| None | 407 s | 31 | 0 | 405 s | Handshakes took all the CPU, and hardly any ended in time |
| Strain is also a mean wait of 50 ms (26f715b) | 401 s | 59 | 0 | 129 s | Refusing was the load: 2,400 first packets a second on each edge, and 200 whole handshakes to give a reason |
| Refused consoles ask with probes (72b5a02) | 219 s | 145 | 1 | 47 s | Each time the edge opened, the whole crowd came in |
| Admission ramps up, and refusals are bare (c8f76e1) | 258 s | 3,350 | 593 | 20 s | Waiting consoles still tried a handshake every 20 s, and hurried when answers were late |
| They ask less often the longer they wait (fd5a93f) | 582 s | 3,470, then 2,450 | 2,733 | 109 s | The edge looked calm between handouts of keys, and filled until members alone were too much |
| The hold grows with the strain, and stale datagrams are dropped (22eb4e9) | 551 s | 3,050, then 760 | 8,967 | 13.6 s; 34 over 10 s | The first 8,000 finished, and few replaced them. Datagrams waited 50 ms with a seventh of the core idle |

Then a strained edge was let replace those who leave (007d6bc), and 22,000 consoles exited 0. Getting 44,000 through took five more changes.
The machine's own host took 0.1 to 0.45 of the core, differently in each run, so the rows are not strictly comparable.

| Build | Stopped at | Connections on an edge | Complete | Longest silence | What was wrong |
|---|---|---|---|---|---|
| With 007d6bc | 991 s | | 29,307 | 13.3 s | A swamped edge dropped complaints without a word |
| It holds those consoles off (96dafbd) | 435 s | | 160 | 75 s | The host stalled, the waiting crowd hurried, and its probes kept the host down |
| A full edge says when to ask again (cfc0f9b) | 296 s | 290 | 0 | 81 s | Newcomers that had never heard an edge sent 150 packets each |
| They hurry only at the last (e4b9f97) | 842 s | 3,400, then 1,100 | 17,730 | 12.3 s | Each edge refused 1,400 handshakes a second: a turn was 30 s away, and a console dialled unasked after 20 s |
| They wait for their turn (4f3ff19) | 869 s | 4,100, then 1,400 | 22,074 | 12.1 s | The core stayed full while the edges emptied. See below |
| A newcomer gets to measure its line (15ad06f, bba1684) | Ran to its end | 2,000 to 3,900 | All | 9.1 s | Nothing that broke a promise: [exit 0](../docs/internals/retries.md#an-edge-that-is-out-of-cpu) |

## Edges that emptied

In two runs the edges lost two thirds of their consoles over ten minutes, with no CPU coming free. We blamed the first on other work that
we had put on the consoles' machines, and were wrong: the second had none. Each console's own log then showed that 18% had ended their
first measurement of the line with a guess, against 1 in 10,000 on a healthy fleet. The edge had held them off, or sent their train so slowly that it met no
bottleneck. A console that had guessed overfilled its line every 30 s or so, and its repair kept the edge strained, which spoiled more measurements.

| Remedy | Result |
|---|---|
| A slow line waits longer before an increase, as its samples take longer | On 17 simulated consoles that had guessed, unicast fell from 23% of their bytes to 10%. Kept, but it only halves the harm |
| A search goes on after a slow train, and a swamped edge leaves a newcomer alone for 3 s | Guesses fell to 0.6% over the whole run, and the edges stayed full. The two were not measured apart |

## Why waiting time

| Signal | Verdict |
|---|---|
| The thread's CPU time | Kept, but it sees only a thread that has a core to itself |
| CPU time and time in the run queue | Set aside on paper. On a busy machine a thread waits at every wake, though it keeps up by taking larger batches |
| **How long datagrams wait to be read** | It is what consoles feel, whatever the cause. It also rises on a host that only stutters, hence the last change above |

## Wrong guesses

We thought that the right signal would be enough. It changed nothing until refusing was cheap and coming back was gradual.

The first version refused after half a second of strain. With 500,000 consoles, a killed edge's members then tripped it on edges with
four idle cores. One edge refused 22,000 times, and those consoles needed their next key. A burst of a second is now let through.

## What is left

An edge never sends admitted consoles away. If its members alone become too much, it has only the dropping of stale datagrams to recover with.
The simulation has no CPU, so only these runs and unit tests cover the thresholds. A console still takes a stuttering edge's late
packets for a queue when the train that would tell them apart is declined. One of the 44,000 kept half its rate to the end.
