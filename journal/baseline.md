# The baseline

The tag `baseline` is commit 8be40c1019a905efcffeea746da7ac7fa4265c10. Later versions are timed against it, alternately, on
`release-morning.toml`.

It is not the first commit that ran. That was 4fdee5d, and soon after it a 350-console cut of release-morning had p99 1.99,
too near the limit of 2 to call. The baseline already has parity sized from reports and a planner that looks ahead.

Three runs each, in turn, on a 32-core AMD EPYC virtual machine that ran nothing else. All 2,000 consoles completed in each.

| | `baseline` | 5486cca |
|---|---|---|
| Median stretch | 1.088, 1.088, 1.088 | 1.088, 1.087, 1.088 |
| p99 | 1.180, 1.179, 1.185 | 1.100, 1.098, 1.100 |
| Worst | 1.464, 1.630, 1.447 | 1.128, 1.137, 1.128 |
| Unicast share | 0.07%, 0.06%, 0.06% | 0.06%, 0.05%, 0.06% |
| Edges' CPU, s | 863, 824, 859 | 816, 814, 847 |
| Exit | 0, 3, 0 | 0, 0, 0 |

| Time above 1.0 | `baseline`, median console | Slowest 1% | 5486cca, slowest 1% |
|---|---|---|---|
| Headers and proofs | 0.054 | 0.054 | 0.054 |
| Parity | 0.011 | 0.008 | 0.011 |
| Lost | 0.003 | 0.010 | 0.004 |
| Duplicates | 0.001 | 0.045 | 0.006 |
| Unused at the start | 0.001 | 0.001 | 0.001 |
| Unused in the middle | 0.014 | 0.111 | 0.023 |
| Unused at the end | 0.003 | 0.039 | 0.006 |

The baseline's slowest consoles were those that misjudged their line or gateway: see [finding-the-line.md](finding-the-line.md).
