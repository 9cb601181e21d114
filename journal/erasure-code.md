# The erasure code is our own Cauchy code

## The problem

Parity on the channel has to absorb nearly all loss, and at 1% loss most large blocks lack a symbol or two. So decoding is
the usual case, and it shares a budget of 1.0 CPU seconds a GB with the kernel, AES and BLAKE3. The last two take about 0.35.

The code must also be a pure function. Repair sends more parity for a block later, perhaps from another edge, under the
same key. Parity symbol `r` must therefore not depend on how many others were made, nor on a library's version.

## Options

| Option | Parity alone, on demand | Notes |
|---|---|---|
| Cauchy over GF(2^8), ours | yes | 256 symbols at most. Work grows with the number lost. |
| reed-solomon-simd 3.1.0 | no | Its bytes change with the parity count, so it would have to make all `240 - k` every time ("fixed" below). |
| raptorq 2.0.1 | after solving for the whole block | Now and then needs more than `k` symbols. |

We did not try a library for the multiply kernel alone. ISA-L needs an assembler, where the product may ask only for a C
compiler, and the kernel is about 60 lines.

GB of block a second, as encode / decode, with 1,408-byte symbols on one core of an AMD EPYC with GFNI. Each is the median
of five 20 ms runs on a shared machine, so differences under about a third are noise. The benchmark is
`examples/erasure_comparison.rs` at commit `2b01aaa`.

| Sources | Lost | Cauchy | reed-solomon-simd | the same, fixed | raptorq |
|---|---|---|---|---|---|
| 12 | 1 | 30.64 / 22.63 | 14.82 / 0.07 | 0.34 / 0.02 | 0.73 / 0.37 |
| 12 | 3 | 14.41 / 7.73 | 6.07 / 0.06 | 0.38 / 0.02 | 0.82 / 0.39 |
| 12 | 10 | 3.87 / 3.79 | 5.15 / 0.03 | 0.47 / 0.03 | 0.64 / 0.38 |
| 24 | 1 | 36.06 / 19.47 | 13.04 / 0.10 | 0.44 / 0.05 | 0.84 / 0.43 |
| 24 | 3 | 11.50 / 8.25 | 7.35 / 0.12 | 0.67 / 0.05 | 0.75 / 0.33 |
| 24 | 10 | 3.35 / 2.40 | 3.55 / 0.11 | 0.61 / 0.05 | 0.68 / 0.43 |
| 47 | 1 | 40.47 / 17.55 | 15.48 / 0.23 | 1.19 / 0.07 | 0.92 / 0.42 |
| 47 | 3 | 11.42 / 9.19 | 8.21 / 0.22 | 1.13 / 0.08 | 1.19 / 0.57 |
| 47 | 10 | 5.16 / 4.25 | 8.10 / 0.24 | 1.09 / 0.08 | 1.23 / 0.67 |
| 94 | 1 | 36.05 / 16.26 | 11.64 / 0.35 | 1.16 / 0.12 | 0.92 / 0.40 |
| 94 | 3 | 12.25 / 8.60 | 6.41 / 0.31 | 1.20 / 0.12 | 0.87 / 0.40 |
| 94 | 10 | 4.42 / 2.66 | 4.74 / 0.36 | 1.40 / 0.13 | 0.63 / 0.38 |
| 187 | 1 | 27.03 / 17.59 | 9.72 / 0.46 | 2.33 / 0.46 | 0.95 / 0.29 |
| 187 | 3 | 9.23 / 7.12 | 5.40 / 0.49 | 3.11 / 0.48 | 0.73 / 0.29 |
| 187 | 10 | 3.80 / 2.97 | 5.11 / 0.57 | 4.03 / 0.39 | 0.73 / 0.33 |

Neither library decodes faster than 0.7 GB/s at these sizes, so either would break the console's budget alone. They are
built for thousands of symbols, and pay nearly as much for one loss as for ten. reed-solomon-simd does encode faster at ten
parity symbols, but only in the mode that repair can't use.

## Choices within it

- **Polynomial `0x11b`**, not the customary `0x11d`, because GFNI multiplies by it in one instruction.
- **Rows count down from 255 and columns up from 0**, so a coefficient doesn't depend on `k`. A short last block needs no special case.
- **No Gaussian elimination.** A Cauchy matrix has a closed-form inverse, so the only real work is one pass over the block for each loss.
- **Columns are scaled so that the first parity is a XOR.** This matters only without SIMD multiplication.

The kernel matters most for large blocks. Whole paths for 256 KiB blocks, in GB/s, from `examples/wire_speed.rs` with
the faster kernels switched off:

| Kernel | Send, 3% parity | Receive, 1% lost | Receive, 10% lost |
|---|---|---|---|
| GFNI, a quiet run and a busy one | 2.5, 1.8 | 2.9, 2.1 | 1.6, 1.2 |
| AVX2 shuffles | 1.5 | 2.0 | 0.8 |
| Portable (built for SSE2) | 0.8 | 1.8 | 0.3 |

An ARM edge gets the portable kernel. We have not measured one, but these figures suggest that it needs a NEON kernel to
send 10 Gbit/s on a core with blocks this large.

## What didn't work

**Four sources in each pass** (`e8d1e32`). We guessed that loading and storing the sum for every source was the limit. With
256 KiB blocks, sending went from 2.5 to 2.4 GB/s, receiving at 1% loss from 2.9 to 3.0, and at 10% from 1.6 to 1.7. That is
noise, so the simpler kernel stays. A pass already runs at about 60 GB/s, which is probably the second-level cache's limit.

**The first benchmark of sealing** gave 3.0 GB/s against 5.4 for opening, and we suspected the cipher call. A profile showed
`memmove`: the benchmark sealed blocks that were not in the cache, which a sender, having just proven them, never does. With
the block warm it is 5.6.

## What the code rests on

The code combines three ideas that were published by 2003: LT codes, a precode of sparse and dense
binary checks whose solution makes the code systematic, and decoding by inactivation. Patents from
those years have passed their usual term of 20 years. It is not RaptorQ (RFC 6330) and has none of
what that added later: symbols over GF(256), permanently inactive symbols, or its tables. No lawyer
has checked this, so a provider that needs certainty should ask one.
