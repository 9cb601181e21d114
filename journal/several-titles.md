# Several titles on one line

## The problem

In a trial of 0.1.0, three downloads at once sent 23% by unicast. Each rate controller took the others for rivals, and each one's
trains and joins damaged the others' blocks.

## Sharing or taking turns

Three titles of 64 MiB on a 50 Mbit/s token bucket, with `scripts/gateway-speed`, three runs each. Stretch is that of the three together.

| Design, and its case | Fast leaves: stretch, unicast | Leaves of 2 s |
|---|---|---|
| Side by side (`gets`) | 1.39 to 1.70, 16 to 60% | 1.61 to 1.73, 28 to 41% |
| A third of the line each (`thirds`; an earlier build, on a busy machine) | 1.11 to 1.12, 0.5% | 1.40 to 1.61, 2 to 6% |
| **Turns** (`examples`) | 1.10 to 1.11, 0.6 to 1.0% | 1.16 to 1.30, 1.7 to 2.0% |

Thirds do as well with fast leaves, but there the script was told the line's rate, and every title ends late. With turns the first is
playable after a third of the time. One planner over all titles' channels would avoid the gaps between turns. It was not built, as
keys, blocks and connections all belong to one title.

## Too many connections

Each title has its own connection, and an edge ends a console's oldest at its ninth. With 12 titles of 5 MB at once, that was often
the connection of the title whose turn came next, which was told to stay away for 3 to 6 s.

| Design | 12 titles at once, on loopback |
|---|---|
| The gateway starts three small titles at a time (eda8df9). It covered only titles up to 2 MiB, and not the library | 19.3 and 20.9 s |
| **All downloads on a line queue to connect** (0adbc9e) | 14.7 and 14.8 s |

A strict limit would let four titles that are not released yet hold up every other, so a connection stops counting after 3 s.

## Handing on what is known of the line

The rest of those 14.7 s has another cause. A title may spend 1.5% of its size on measuring the line, which for a small one does not
outlast a fast line's token bucket. Each ran at 42 Mbit/s under a cap of 200. The case `extras` fetches ten small titles after a large
one. These are seconds for the ten, in two runs:

| Line, title, leaves | Each measures | Start from the last rate (84456b2) | **Only with fast leaves, and hand that on too** (73f305e) |
|---|---|---|---|
| 50 Mbit/s, 8 MiB, fast | 20.2, 20.6 | 16.2, 16.2 | 15.3, 15.3 |
| 200 Mbit/s, 4 MiB, fast | 4.7, 4.7 | 3.6, 3.8 | 2.5, 3.2 |
| 500 Mbit/s, 16 MiB, fast | 6.5, 7.0 | 10.3, 24.4 | 4.3, 5.3 |
| 50 Mbit/s, 8 MiB, slow | 20.4, 22.4 | 20.4, 20.9 | 22.9, 23.3 |
| 200 Mbit/s, 4 MiB, slow | 4.7, 4.8 | 4.8, 15.9 | 3.9, 6.8 |
| 500 Mbit/s, 16 MiB, slow | 8.1, 8.5 | 24.3, 27.9 | 5.8, 8.0 |
| Unicast, with fast leaves | 1.4 to 5.8% | 3 to 21% | 0.1 to 0.4% |

The guess that the rate is all that matters was wrong. A title that fills the line must also know how soon its channels stop. With
slow leaves the last column is meant to behave as the first does, so the differences there are taken for noise.

Under a cap of half the line, three titles still took 3.6 to 5.0% by unicast, as each measured the line and tested its leaves anew.
Handing both on (94433d9) gave 1.7%. With slow leaves nothing is handed on, and the same case takes 5.7%, at a stretch of 1.5: a
channel that was left counts against the cap for 2 s, although the line has room for it.

If no title is large, none ever measures a fast line, and each takes about a second. Pooling their allowances was not tried.
