# Leads and weakened tests of tokens, gateways and relays

| What | Outcome |
|---|---|
| A repeater whose interface returns under the same index may stay deaf | It did not reproduce with six homes, or in four runs with 24 whose repeater's interface was gone for 0.15 s. In the three of those that measured it, no home went over 2.4 s without a packet |
| A slice is silent after its 206 on a very slow line | It stays open, and no fix was built. A block is the least that can be proven, so no byte can go sooner without another format. A 503 or a cut would fail a cache's client, whose download now finishes |
| The grace does not cover a restart or a build's next part | That stays, since an expired token starts nothing. The download waits for a token |
| `first-relay-silences-slow-home.py` had lost its queue of 1 s | It now plays both queues, and passed 5 runs of 5. The longest silence was 8.9 s |
| `tunnel-silences-slow-home.py` was deleted | At 64 kbit/s it passed once, on busy cores, with silences of up to 9.8 s. That is too near its limit of 10 s for CI, so it was put back [only later](bugs/bug-1150-refusals-came-late-in-a-tunnel.md) |
| The lab's two runs of repeaters had become one | They are back as `neither_kind_of_repeater_leaves_its_homes_much_to_take_by_unicast`, which passed 5 runs of 5 |
| The test of a cache's late answer raises nginx's timeout for handshakes | A second reader finds it as strict. The shipped timeout only refuses the request, so there would be no late answer to test. The other two tests of caches keep it |
| Two tests once failed under load: `a_relay_serves_as_it_fills_and_takes_each_block_once` and `a_name_is_served_though_the_token_of_another_with_its_bytes_expires` | Both were [reproduced later](bugs/bug-1099-tests-of-relays-and-gateways-on-starved-cores.md) |
| `relays_serve_homes_without_multicast_through_their_faults` needs four cores | Homes leave a late relay, which is [a known issue with a test](bugs/bug-1099-tests-of-relays-and-gateways-on-starved-cores.md) |

## Every lead of the testers of relays, connectors and access

| Lead | Outcome |
|---|---|
| A gateway that wakes with no network serves with no end | Reproduced, as [bug 872](bugs/bug-872-woken-gateway-serves-a-withdrawn-title.md) |
| A restarted relay deletes the title that it needed last | Reproduced, as [bug 877](bugs/bug-877-relay-deletes-its-most-needed-title.md) |
| A gateway never finishes checking a large title | Reproduced, as [bug 881](bugs/bug-881-gateway-never-finishes-a-check.md) |
| A relay's disk has no room for rows | Reproduced, as [bug 890](bugs/bug-890-relay-counts-its-blocks-twice.md) |
| A `HEAD` earns the grace, responses through memory are silent, and a build's name gets 200 | Reproduced, as bugs [870](bugs/bug-870-grace-for-downloads-that-never-began.md), [874](bugs/bug-874-each-miss-had-its-own-download.md) and [876](bugs/bug-876-gateway-serves-a-builds-index.md) |
| One client's token cuts another's response | Reproduced, as [bug 871](bugs/bug-871-gateway-lends-tokens.md) |
| Two clients that alternate tokens pass the limit on renewals | Ruled out by reading. Since that fix, no client's token is shown on another's connection |
| Reads through memory use up a console's two copies | Reproduced, as [bug 891](bugs/bug-891-title-in-memory-stalls.md) |
| Two names of the same bytes have different layouts | Found by reading, as [bug 895](bugs/bug-895-memory-takes-another-names-blocks.md) |
| A store with no free inodes gives 500 | Reproduced, as [bug 875](bugs/bug-875-bad-disk-stops-a-gateway.md) |
| Copies of old packets hold a download still | Reproduced, as [bug 878](bugs/bug-878-copies-hold-a-download-still.md) |
| A returned edge sends a lost title's channels | Reproduced, as part of [bug 600](bugs/bug-600-lost-title-served-for-the-next.md) |
| Relays report their titles by number | Mended as [bug 1060](bugs/bug-1060-numbers-taken-for-titles.md) |
| A refused renewal gives a patch up | Reproduced, as part of [bug 670](bugs/bug-670-each-part-started-with-one-token.md) |
| Lockout at relays and caches, and relays' tickets, were only read | The audit's `relay-drill` goes on showing tickets to a real relay after each kind of ban, in CI. It plays the cache itself. With real nginx, a tester's script that went on showing a revoked console's ticket got its last chunk after 17.1 s, and 17.3 s from the origin |
| Preloads at relays were only read | `a_relay_holds_all_of_a_preload_but_its_keys` runs one on real processes |
| Key passes were only read, and no title was put off during an election | `ban-stops-a-console-that-has-only-a-key-pass.py` tries six kinds of ban in CI. It also passed once with `FAULT=election` |
| IPv6 tunnels were not tried | `ban-stops-a-console-behind-a-repeater.py` tries the same bans in CI. It also passed once with `FAMILY=6` |
| Zero checksums and a real NAT were not tried | The first is [bug 880](bugs/bug-880-ipv6-data-with-no-checksum.md). The tests of repeaters put their homes behind the kernel's NAT |
| Key slots were only read | `a_revoked_member_that_the_sweep_passes_over_gets_no_key_in_its_slot_and_is_soon_told` covers a ban, on a simulated clock. A lab run with 2,600 consoles on one real edge, which is enough for slots, revoked 130, with a longest lockout of 18.8 s. All but four were summary consoles |
| Publishers' passes were only read | A revoked studio went on downloading, as [bug 835](bugs/bug-835-revoked-studio-downloads.md) |

## A 503 in the case of a rotten block

The tester's script of [bug 875](bugs/bug-875-bad-disk-stops-a-gateway.md), which damages one block under five clients, once failed with a 503 after 9 s. **Its network was at fault.**
Its bridge does not snoop, so the home's line of 50 Mbit/s is sent every layer that the edges have open, whatever the gateway has left. That was 100 to 150 Mbit/s for about 7 s after each start of the download, and over half of all packets were dropped.

| Bridge | Runs, four at a time on two busy cores | The fourth client's first byte |
|---|---|---|
| As in the script | 32 | Up to 9 s. It was over 3 s in 16, and two got 503 |
| With snooping, which [the network must have](../docs/operators/requirements.md) | 24 | 1.6 to 2.1 s, of which 1.5 s is the wait for channels |
