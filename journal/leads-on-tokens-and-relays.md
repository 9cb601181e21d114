# Leads and weakened tests of tokens, gateways and relays

| What | Outcome |
|---|---|
| A repeater whose interface returns under the same index may stay deaf | It did not reproduce in one run with six homes. The one that was watched left the repeater and came back. A larger crowd may hold a dead membership open, and was not tried |
| A slice is silent after its 206 on a very slow line | It stays open, and no fix was built. A block is the least that can be proven, so no byte can go sooner without another format. A 503 or a cut would fail a cache's client, whose download now finishes |
| The grace does not cover a restart or a build's next part | That stays, since an expired token starts nothing. The download waits for a token |
| `first-relay-silences-slow-home.py` had lost its queue of 1 s | It now plays both queues, and passed 5 runs of 5. The longest silence was 8.9 s |
| `tunnel-silences-slow-home.py` was deleted | At 64 kbit/s it passed once, on busy cores, with silences of up to 9.8 s. That is too near its limit of 10 s for CI, so it was not put back |
| The lab's two runs of repeaters had become one | They are back as `neither_kind_of_repeater_leaves_its_homes_much_to_take_by_unicast`, which passed 5 runs of 5 |
| The test of a cache's late answer raises nginx's timeout for handshakes | A second reader finds it as strict. The shipped timeout only refuses the request, so there would be no late answer to test. The other two tests of caches keep it |
| Two tests once failed under load: `a_relay_serves_as_it_fills_and_takes_each_block_once` and `a_name_is_served_though_the_token_of_another_with_its_bytes_expires` | Four copies at once passed on four cores. Six copies on two busy cores gave no result within 120 s. Their causes are still not shown |
| `relays_serve_homes_without_multicast_through_their_faults` needs four cores | It was not looked into |
