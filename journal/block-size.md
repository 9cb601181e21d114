# Block size

A block is the unit of proof and of parity, so large blocks waste less. But a block should take at most 2 s on any channel,
so large blocks rule out the slow channels that fill the last few percent of a line.

Figures are from `examples/plan_model --bare --cells N --block-log2 B`: time over the bare bytes, median / worst, with
parity sized to leave under 0.02% of symbols to repair.

| Object, lines in Mbit/s, loss, cells | 16 KiB | 32 KiB | 64 KiB | 128 KiB | 256 KiB |
|---|---|---|---|---|---|
| 256 MiB, 9-60, 1%, 30 | | | 1.155 / 1.18 | 1.130 / 1.15 | **1.112 / 1.13** |
| 24 MiB, 10-16, 0.2%, 24 | | | | **1.135 / 1.21** | 1.157 / 1.23 |
| 32 MiB, 2-4, 0.2%, 30 | | | **1.118 / 1.14** | 1.126 / 1.24 | no plan |
| 16 MiB, 0.5-0.8, 0.2%, 30 | **1.199 / 1.22** | 1.202 / 1.32 | no plan | | |

The last two rows are from a slightly earlier planner. The rule that picks the bold entries: the largest block that a sixth
of the slowest line sends in 2 s, and that leaves the object 128 blocks. The first guess was 64 blocks, which gave the second
row cells of a single block, and made one block by unicast 1% of the object.

A ladder has one channel joined at a time, so its blocks may take a second of the slowest line.

The 2 s rule also bounds memory. Each joined channel has about two partial blocks and carries a block in 2 s or less, so
they hold at most 4 s of the line: 500 kB at 1 Mbit/s.

Below 1 Mbit/s small blocks are dear: a 16 KiB block has 12 symbols, so one of parity is 8%. An undisturbed ladder with
32 KiB blocks does better there (1.141 / 1.19). Cells were kept because a ladder console whose budget drops by one rung can
need most of a second pass.
