# A crowd's keys and reports are one exchange, spread over the epoch

## The problem

Every member got its key 10 to 14 s early, and reported every 5 s. So an edge's busiest second cost over twice its mean, and it had to be sized for that.

The least lead, the spread and the epoch must add up to under the 25 s of lockout. With epochs of 10 s, an even spread leaves a lead of 4 s.

| Option | Verdict |
|---|---|
| Epochs of 8 s, committed 18.6 s ahead | Lockout would take 27 s, and every stored plan counts packets by the epoch |
| Consoles report every 10 s, and keys ride on the answers | A release puts a whole crowd in one phase, and nothing spreads it again |
| **The edge offers each member a slot, 14 to 5.5 s early** | Built. [Passes](key-passes.md) give the slack that the lead gave |

Only an edge with 2,000 members makes the offer, and a console that loses a tenth of its packets declines it. So a small fleet, a bad line and an older console all keep their 10 s.
With slots forced on in the simulation, 120 seeds of `faults`, 40 of `waits` and 40 of `recovery` passed. One of 60 of `deaths` failed, as a few in a hundred do without.
**The table of stretch has not been played with slots on**, though links hear from each member half as often. Nor was it played for the changes to the breaker and the climb that came with passes.

## Measured

One shard had one core of a busy machine, on which one build's time varies by a third. Each figure is one run.

| Build | Members | µs a member-second | Busiest second, over the mean | KiB each |
|---|---|---|---|---|
| Before | 33,333 | 9.2 | 2.42 | 24.4 |
| Passes and slots, with no link-time optimisation, on a shared core | 33,333 | 10.9 | 1.36 | 24.6 |
| And the TLS handshake is freed | 33,333 | 8.3 | 1.26 | 19.7 |
| That, with huge pages | 33,333 | 6.9 | 1.24 | 19.4 |
| And the sweep passes over calm members, as kept | 33,333 | 7.2, 7.8 | 1.34, 1.27 | 20.6, 19.9 |
| The same | 83,333 | 7.1 | 1.56 | 19.5 |
| That, with huge pages | 83,333 | 5.3 | 1.28 | 19.5 |

No key ran out in any of them. 83,333 is a sixth of 500,000, and took 0.59 of its core and 1.67 GB for the 20 s that were timed. The goal of 4.5 µs is missed.

We expected half the packets to cost half the time. They don't, because each exchange finds its connection out of cache, and no function has over 6% of the profile.

Earlier trials found no gain from `glibc.malloc.hugetlb=1`, probably because a thread's heap grows a page at a time and so gets none.
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864` does give them, and saved 17% and 25%. It adds about 170 MB to an edge,
and was not tried with unicast, publishing or a limit on memory, so it is not set. After that, only a compact form for idle connections would gain much.

### Huge pages from inside the program

An allocator that asks for huge pages would be every console's too, and would cost small edges memory. So 6bb11838 has the kernel collapse an edge's filled heaps, with `MADV_COLLAPSE`, whenever its crowd has grown.
That put 0.70 of 0.73 GB in huge pages, at next to no cost in memory. **It showed no gain, and was not kept.** Each run had 33,333 members, on a machine whose load was about 40 on 32 cores.

| µs a member-second | Without | With |
|---|---|---|
| In turn, under the profiler, with a core for the shard | 8.5 | 8.4 |
| Side by side, with one core for each whole edge | 8.1 | 7.5 |
| The same, with the cores exchanged | 6.2 | 7.1 |

One build's swing is as large as the gain that the single runs above showed, so that gain may have been chance too. It would take a quiet machine and 83,333 members to tell. Unicast, publishing and a limit on memory were not tried with it.

In the first row, 99% of the crowd had keys after 18.6 and 18.1 s. In the others they arrived over 24 s, the shard shared its core with channels, and that took 30 to 67 s.

The profile is still flat. The kernel has a fifth, the sweep's prefetching 3.5 to 5%, and counting a member on its links and in the census about a tenth. Two ideas were not tried: loading a connection
two members ahead when keys are handed out, and passing over a calm member for longer than 2.4 s, which now costs four looks for each key.

## Channels

`send_speed` was run in turn, with three timings in each run. The machine's own swings are larger than any one change, so those were judged by the profile.

| Gbit/s a core | Before | Rows' buffers are used again, and tags keep their key's powers | And symbols are loaded ahead |
|---|---|---|---|
| One title | 5.5 to 5.9, then 4.4 to 4.7 | 5.3 to 5.6, then 4.7 to 5.0 | |
| 50 titles | 3.0 to 3.5, then 2.7 to 3.0 | 2.6 to 2.9, then 3.1 to 4.1 | |
| One title, three later pairs | 4.4 to 5.0 | | 4.9 to 5.8 |
| 50 titles, three later pairs | 2.9 to 3.3 | | 3.5 to 4.1 |

Clearing buffers had been 3% of the profile, and hashing for tags fell from 4.2 to 2.6%. The goals of 7 and 4.5 are missed. A third of what is left is the kernel's reading of rows.
Mapping them might halve that, but a truncated file or a bad sector would then kill the edge, and a page that is not in memory would stall its channels.

## Edges in the lab

In `rotation`, the fleet's log takes 29% of the edges' CPU and the mesh's QUIC 23%, against 29% for shards and 16% for channels. So a small morning's cost is mostly the edges' talk with each other, in
which waking threads is the largest part. Nothing was done about it. In one pair of runs of its first 45 s, 0.4 took 13.7 s and this build 14.8, so the goal of less than 0.3's is missed.

## The runs at full size

These need 32 quiet cores, root, and `TMPDIR` on a disk.

    cargo build --release -p tidecast -p tidecast-edge --bins --examples
    load() {
        unshare -n sh -c 'ip link set lo up && exec "$@"' sh taskset -c 8-31 target/release/examples/edge_load \
            members "$@" --unicast 0.0002 --early-reports 0 --object 256 --threads 16
    }
    # 100,000 newcomers, and then a member's CPU and its peak.
    load 100000 --arrivals 100000 --edge-cores 0-2 --shards 3 --settle 20
    # 500,000 for ten minutes. It takes 30 GB.
    load 500000 --arrivals 5000 --edge-cores 0-5 --shards 6 --seconds 600
    # Channels.
    for titles in 1 50; do
        unshare -n sh -c "ip link add out type veth peer name in && ip link set in up && ip link set out up &&
            ip address add 10.0.0.1/24 dev out && target/release/examples/send_speed kernel out 1 $titles"
    done
    # Lost edges, the calibration, and one machine's share of the morning.
    for name in takeover two-thirds-die calibration true-morning-share; do
        target/release/tidecast lab run scenarios/extra/$name.toml --out /tmp/$name
    done
    # Edges' CPU is edges.cpu_s in the report. Run 492cd5f in turn with it.
    target/release/tidecast lab run scenarios/rotation.toml --out /tmp/rotation

## On a quiet machine

Those commands were run on 32 quiet cores, with 44384a4e and 36374aa3 in turn.

| 100,000 at once, on three cores | 44384a4e | 36374aa3 |
|---|---|---|
| Until 99% had keys | Only 27,948, 22,364 and 29,827 had them when its runs ended | 28.8, 33.7, 31.9 s |
| µs a member-second | | 6.0, 6.8, 6.1 |
| Busiest second, over the mean | | 1.34, 1.29, 1.29 |

One run of 500,000 for 600 s on six cores kept up, and no key ran out. Its shards took 2.81 cores, or 5.6 µs a member, with a peak of 1.42 and 10.07 GB. It told consoles to hold off 344,428 times.
`send_speed` gave 4.5 to 5.0 Gbit/s a core with one title and 3.2 to 3.7 with 50. The old build's was not run there.

| Goal | Verdict |
|---|---|
| A member costs 4.5 µs, with a peak of 1.3 | Missed, at 5.6 to 6.8 µs and 1.29 to 1.42. Each exchange finds its connection out of cache |
| 500,000 on six cores and 12 GB | Held |
| 99% of 100,000 newcomers in 20 s | [Missed](admission.md#three-shards-and-100000) by 9 to 14 s, though their CPU would fit |
| Channels at 7 and 4.5 Gbit/s a core | Missed by about a third and a quarter |
| Edges' CPU in the lab is below 0.3's | [Missed](edge-cpu.md#why-edges-in-the-lab-became-dearer-than-04s) |
