# Bug 85: the lab blamed the product for a starved host

**Found by** a reading of the journal's records of large runs. It had three parts.

## A starved host

A run exited 1 for a silence whenever its fabric was under 5 s late, however busy its hosts were. Consoles run at a lower priority than the fabric, so they starve long before it is late.
The report already knew each host's load, and printed "times may be too long" beside "A promise broke".

A missed promise of time now makes the run void if any host was over 90% busy for 10 s. Any host counts, because the fabric passes packets through hosts: in one run 7,801 consoles on idle
machines were silent behind a starved one. A void run is no pass, its figure is still shown as not held, and a busy run that kept every promise still exits 0.

Voiding every run with a busy host was rejected, since a promise that holds on a starved host has been tested harder. The cost is that a real stall on a busy machine exits 2 until it is run again with more CPU.

The test is `a_starved_host_voids_only_a_run_whose_breach_it_could_have_caused`. `hosts_count_as_healthy_by_their_load_and_never_by_their_results` asserted exit 1 for a host at 99%, and now asserts exit 2 with the same broken promise.

## Lockout by unicast

The record said that the lab does not time it. That did not reproduce: on 492cd5f, a revoked console with `multicast = false` had its last block 0.08 s after the request, and that was the run's figure.
`a_late_block_by_unicast_is_caught` covers it. What was wrong was calling so short a look a test, which is [bug 81](bug-81-lab-calls-unseen-lockout-tested.md).

## The plan that was five times too low

The fault was the relay's. See [bug 300](bug-300-late-relay-idles-its-port.md).
