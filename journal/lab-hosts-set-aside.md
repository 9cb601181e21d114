# Hosts of consoles forward nothing, and only stolen time sets one aside

In a large run, one machine lost 42% of its CPU to its hypervisor. The fabric relayed multicast through it to three healthy ones, and all four were left out afterwards, by eye.

The sender's host now sends to each host of whole consoles itself, and hosts of [summary consoles](summary-consoles.md) get only tallies. The tree of relays is gone, with its three tests.
The price is that whole consoles belong on a few hosts.

A host is set aside by a rule that is fixed before the run: over 10% of its time stolen for 5 s. If that is true of more than one host in nine, none is, and a missed promise of time voids the run.
A host that is merely busy excuses nothing, since the product may be what keeps it busy. Such a run used to be void, and now fails. The report's tests of hosts were rewritten for this rule.
