# Waking with stopped clocks

A hypervisor can stop every clock of a machine. If that machine woke cut off from the fleet, 0.4 sent under its old keys for up to 25 s, and consoles that were revoked long before could read those packets.

Such a machine can't tell that it was paused. All that it sees is that the others have fallen silent, which is also what the last edge of a failing fleet sees. So any bound for the one is a bound for the other.

| Rule for using the fleet's time | Result |
|---|---|
| Until the last key ends (0.4) | Up to 25 s of old keys. Channels outlast the loss of a quorum by 15 to 25 s |
| For 2 s after a quorum read | The bound holds, but an election of over 2 s stops every channel in the fleet |
| Or after any one edge's datagram agrees | Built first. Two edges on one host are paused together, and would bear each other out |
| **Or after most voters' datagrams agree** | Chosen. It needs no leader, so elections stop no channel |

The price is that channels stop 2 s after a quorum is lost. Admissions and unicast already did. A fleet that gets its quorum back within 15 s used to keep its channels flowing, and now has a gap.

The bound can't hold for machines that are a quorum by themselves, such as a fleet's only edge: nothing that they can see differs from no pause at all. Asking the archive for the time would show it,
but then keys would stop whenever the archive did. `only_the_check_of_its_time_stops_an_edge_that_wakes_cut_off` shows the old behaviour with the rule broken, and the bound with it kept.
