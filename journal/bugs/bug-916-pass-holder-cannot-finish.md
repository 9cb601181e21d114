# Bug 916: a member with only a key pass could not finish in a full fleet

**Found by** the design of [key passes](../key-passes.md), which listed it as left over.

**How it showed.** In the simulation, 4 of 12 members lost their edges before they had asked for the hash list. They gathered every row, and could prove none until the fleet had a place.
Six of 12 waited in the same way for a generation that they had left to unicast.

**Cause.** Only a connection brought the hash list, and what was left to unicast stayed so with no connection.

**Fix.** A pass can ask for a piece of the hash list. The answer passes the same checks as a key, is no longer than its request, and is charged to the holder's links like a handshake.
Such requests leave half of a pass's allowance for keys. A console that can get no place has its channels bring everything.

**What failed on the way.** Asking at once gave 3.1 packets from each console in the second after an outage, where 2.25 are allowed. A holder now first waits 4.5 to 9 s for a connection.

**What we did not do.** Places beyond `max_connections` would break that limit, and would not help an edge that is out of CPU.

**Cost.** A holder sends up to three requests of 1,190 bytes a second. That brings the hashes of about 100 MB of a large title each second, so the list of 48 GB would take eight of a pass's ten minutes.
An edge of 0.5 answers as to a probe.

**Tests.** `those_that_lack_the_hash_list_finish_while_the_fleet_is_still_full` and `their_channels_bring_the_blocks_that_unicast_would`. Each scenario was seen to fail without its half of the fix.
The real library asks for its list as it starts, so there the bug takes an edge that dies before the list is whole. Our runs of the real programs never caught that moment, so only the simulation shows the fix.
