# Companion channels

## The problem

Parity was sized for a title's whole crowd and sent on the channel, so every member waited for it. With one of two sites
losing 20%, the healthy site slowed too. Parity inside a block also does little against Wi-Fi, which loses everything for
spells of about 20 ms: on a fast channel, one spell takes several whole blocks. Unicast can't carry the difference. A fifth of
consoles losing 2.5% would be 0.5% of all bytes, and the goal is 0.2%.

## Codes, in a model

`scripts/parity_model.py` gives the percentage of symbols left for unicast, with blocks of 201 symbols. Parity is lost like
any other packet. Spells have exponential lengths, and the rate is one channel's.

| Parity | 1% scattered | 2.5% scattered | 8% scattered | 2.5% in 20 ms, 1 Mbit/s | 2.5% in 20 ms, 4 Mbit/s | 2.5% in 20 ms, 130 Mbit/s | 5% in 60 ms, 2 Mbit/s |
|---|---|---|---|---|---|---|---|
| 2% in a block | 0.04 | 0.75 | 6.18 | 1.10 | 1.71 | 2.42 | 4.02 |
| 5% in a block | 0.00 | 0.01 | 3.45 | 0.25 | 0.96 | 2.36 | 2.85 |
| 13% in a block | 0.00 | 0.00 | 0.03 | 0.00 | 0.22 | 2.23 | 1.18 |
| 5% over 1 s | 0.00 | 0.01 | 3.45 | 0.25 | 0.96 | 0.57 | 2.85 |
| 5% over 2 s | 0.00 | 0.01 | 3.46 | 0.25 | 0.35 | 0.32 | 2.85 |
| 4% over 4 s | 0.00 | 0.07 | 4.33 | 0.41 | 0.25 | 0.23 | 2.28 |
| 5% over 4 s | 0.00 | 0.01 | 3.43 | 0.25 | 0.11 | 0.11 | 1.82 |
| 6.25% over 4 s | 0.00 | 0.00 | 2.35 | 0.11 | 0.04 | 0.03 | 1.34 |
| 5% over 8 s | 0.00 | 0.01 | 3.40 | 0.05 | 0.04 | 0.08 | 1.29 |
| 6.25% over 64 blocks | 0.00 | 0.00 | 2.33 | 0.00 | 0.00 | 0.37 | 0.30 |
| 13% over 2 s | 0.00 | 0.00 | 0.03 | 0.00 | 0.01 | 0.64 | 1.18 |

- Against scattered loss only the codeword's length matters, and one block is enough.
- Against spells only the window's duration matters. It must hold several spells, so that their lengths average out.
- The first sketch was 64 blocks with 4 parity symbols a codeword. A window counted in blocks is wrong at both ends. At
  130 Mbit/s it lasts 1 s and leaves 0.37%. At 1 Mbit/s it lasts 140 s, and no block could be proven for that long.
- 4 s is the longest that stays under the 4.5 s after which a console takes itself for stalled. There, 5% leaves 0.11%.
  The next 1.25% of the line would save 0.07% of unicast, which is less than the 1 in 16 that [parity](parity.md) must save.

No one code suits every line, so there are three. Only the medium one has long windows, because scattered loss damages
every block, and 4 s of a gigabit line is 500 MB.

## Designs, built

Commit 9f15e92 has all four, picked by `TIDECAST_PARITY`, and the next commit reverts it.

| Design | What it is |
|---|---|
| `shared` | As before: no companions, and parity and repair on the channel for whoever needs them |
| `in-block` | Companions whose windows are one block |
| `rugged` | A second version of each channel, with the same parity as a companion. A lossy console joins it in place of the first |
| `companions` | What was kept |

`scenarios/extra/loss-spells.toml` has 50 clean lines and 40 on Wi-Fi, and 96 MiB. Each row is one run in the lab, on two cores of
a shared AMD EPYC. Stretch is the median and the 90th percentile. Unicast includes the rate probes. The clean lines took 0.3% by unicast under every design.

| Design | Clean: stretch | Wi-Fi: stretch | Wi-Fi: unicast | Backbone multicast: peak, total |
|---|---|---|---|---|
| `shared` | 1.162, 1.213 | 1.176, 1.270 | 1.29% | 203 Mbit/s, 1.69 GB |
| `in-block` | 1.110, 1.141 | 1.292, 1.392 | 1.34% | 208 Mbit/s, 1.86 GB |
| `rugged` | 1.114, 1.164 | 1.206, 1.317 | 1.47% | 283 Mbit/s, 2.56 GB |
| **`companions`** | 1.110, 1.152 | 1.210, 1.308 | 1.28% | 191 Mbit/s, 1.72 GB |

One Wi-Fi console alone, on the virtual clock (`homes wifi --mib 192 --seeds 48 --first-seed 100`):

| Design | Stretch: median, 90th percentile, worst | Unicast: mean, most |
|---|---|---|
| `shared` | 1.201, 1.315, 1.426 | 2.15%, 29.7% |
| `in-block` | 1.271, 1.332, 1.395 | 1.47%, 31.5% |
| `rugged` | 1.233, 1.294, 1.429 | 1.54%, 6.2% |
| **`companions`** | 1.193, 1.222, 1.253 | 0.98%, 6.1% |

- Shared parity costs the clean lines 0.05. It was the best for Wi-Fi in the lab, by 0.03, since nobody has to change channels for it.
- With windows of one block, Wi-Fi consoles end up on the heavy companion, and take 0.08 longer.
- The rugged version needs no second group in the home. But it puts half as much again on the backbone, and the change from
  the lean version doubles a channel on the line until the leave takes effect.

With companions, the healthy one of two sites kept 100% of its rate while the other lost 20%.

## What a Wi-Fi console still pays

Counting each order in the simulation, 0.37% of the object was repair: 0.14% where a window's parity fell short, as the model
said, and 0.23% in blocks that no window covered. Those come before the console has chosen, and wherever it enters or leaves a
channel in mid-window. The rest of its unicast was probes, and whole blocks that the planner or a fallback ordered.

The larger cost is the change itself. Taking a companion cuts the planner's budget by 5% and halves its groups, and it then drops
channels in mid-lap. Each Wi-Fi figure is of 48 downloads of 192 MiB, and the other lines had 24 to 48, of 96 or 192 MiB:

| When the console takes the medium companion | Wi-Fi stretch: median, 90th percentile | Harm to other lines |
|---|---|---|
| After three bad half-seconds | 1.194, 1.255 | |
| **After two, in the first 8 s** | 1.185, 1.247 | None seen |
| After one, in the first 8 s | 1.177, 1.226 | The worst old gateway went from 1.21 to 1.53 |
| From the start | 1.159, 1.196 | The median shaped line went from 1.10 to 1.13 |

So a hint from the last download, or a planner that sheds only its smallest channel, would be worth up to 0.03. Neither is built.
Leaving the early repair out of the rate controller's reserve changed nothing.

The first rule for choosing had no price on a change. It moved 15 of 24 old gateways that lose 0.2% on to the light companion, and
10 back again. Asking for a gain of 3% of the line, and for more evidence before each later change, moved none, and took their
median from 1.163 to 1.140.

## Choices of detail

- **Parity goes out with its window, not after it.** The sender has the whole object, so it can read ahead. That halves the wait
  and the memory, and a console needs exactly one lap. It costs a second read of each block.
- **Only proven blocks go into the sums.** Adding symbols as they arrive would let one forgery poison a codeword for good.
- **Companions have no grants, keys or election.** Their secrets are derived from the channel's, so they add no control traffic
  and fail over with it.
- **They are asked for by title, not by channel.** That sends some that nobody has joined, but only as far as the edge's own port.
- **The lab's longest gap leaves companions out.** A light one on a slow channel has under one packet a second.

## A fourth strength, and when to take none

Beside BBR on a queue of 20 ms, a slow line loses 10 to 20%, and 10.8% of the object went by unicast. A fourth companion of 28%, taken at
once, brought that to 2.4%. It needed codewords of 200 symbols, to leave room for the parity, and eight groups for each channel.

At the other end, consoles that lose 1% took the light companion, and the change of channels cost more than it saved in a short download. A fifth of
release-morning had p99 1.166, where 400fe04 had 1.098. Counting on the channel's own repair for such loss gave 1.111, with 0.12% by unicast.
