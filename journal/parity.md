# Parity

This is about parity on the channel itself. [Companion channels](companion-channels.md) later capped it, and took over for lossy lines.

Loss can be mended by unicast, by standing parity on every block, or by parity that a channel sends when enough members report
a block short. Parity costs every member time, and unicast costs the edges bytes. The goal is a p99 stretch of at most 1.15
with at most 0.1% unicast, at up to 1% loss.

Commit 6921631 has every rule below, picked by `TIDECAST_PARITY`, and the next commit reverts it. The scenarios are
`extra/loss-mixed` (the release morning's homes), `extra/loss-everywhere` (1% on each line) and `extra/loss-shared` (2% on the
backbone for 5 s). Each has 100 consoles and 64 MiB, in blocks of about 180 symbols.

Each entry is one run: median stretch, p99 stretch and unicast share.

| Standing parity | Repair on the channel | `TIDECAST_PARITY` | Mixed | 1% everywhere | Shared 2% |
|---|---|---|---|---|---|
| None | No | `16 0 0` | 1.098, 1.127, 0.34% | 1.097, 1.146, 1.16% | 1.093, 1.115, 0.69% |
| None | Yes | `16 0 1` | | | 1.101, 1.131, 0.21% |
| 2 symbols | No | `16 2 0` | 1.110, 1.164, 0.20% | 1.109, 1.164, 0.37% | 1.104, 1.126, 0.40% |
| If 1 member in 16 gains | No | `16 -1 0` | 1.110, 1.147, 0.16% | 1.118, 1.171, 0.14% | 1.113, 1.159, 0.25% |
| If 1 in 8 gains | Yes | `8 -1 1` | 1.107, 1.146, 0.19% | 1.115, 1.147, 0.21% | 1.109, 1.137, 0.22% |
| **If 1 in 16 gains** | **Yes** | `16 -1 1` | 1.109, 1.155, 0.14% | 1.121, 1.154, 0.15% | 1.113, 1.141, 0.16% |
| If 1 in 64 gains | Yes | `64 -1 1` | 1.122, 1.161, 0.12% | 1.131, 1.176, 0.12% | 1.121, 1.145, 0.15% |

- Unicast alone is the fastest, by one or two hundredths, and sends all the loss by unicast: twelve times the goal at 1%.
- Two fixed symbols cost as much time as sized parity on the mix, and are too few at 1%.
- Repair on the channel made no difference to independent loss, and cut unicast by over a third under shared loss. It needs
  three members short of one block, which so small a crowd seldom has otherwise.
- From 1 in 8 to 1 in 16, unicast falls by over a quarter for under 0.01 of median stretch. From there to 1 in 64 it falls by a sixth
  at most, for another 0.01. So 1 in 16 stays.

No rule reached 0.1%, and the levelling off near 0.12% suggested that the rest was not repair. A plan with 17 cells in place of
30 (see [many-titles.md](many-titles.md)), with other changes that left parity alone, halved it:

| 1 in 16, with repair on the channel | Mixed | 1% everywhere | Shared 2% |
|---|---|---|---|
| 17 cells | 1.112, 1.147, 0.077% | 1.116, 1.142, 0.071% | 1.112, 1.144, 0.051% |

The other rules were not run again on that plan.

## Noise

With 100 consoles the p99 is the second worst, and 0.02 of it is noise. The machine was shared. A first round of runs, at
load averages of up to 3,900, gave p99s of up to 1.60 and was set aside whole. Three runs of the mix in the second round
(`16 2 0`, `16 -1 0` and `8 -1 1`) overlapped a build and another crowd, gave p99s of 1.24 to 1.27, and were repeated.
