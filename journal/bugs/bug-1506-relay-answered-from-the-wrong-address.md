# Bug 1506: a relay on every address answered from the wrong one

**Found by** a test made from other programs' field reports. A relay that listened on 0.0.0.0 served nothing by QUIC at its host's second address.

**Cause.** Its replies named no source, so the route chose the host's first address, and consoles dropped them.

**Options.**

| Option | Verdict |
|---|---|
| Refuse such a `listen` | It works today on a host with one address, as behind a NAT |
| Pass the local address through `Server` and QUIC | Every datagram, probe and transmit would carry a field that one setting of one program needs |
| One remembered address for all peers | One stray packet to another address would cut every console off |
| A bounded table of peers, shared by the shards | Chosen. A socket that names its address never touches it. Its cost to one that does not was not measured |

The repeater already named its source, and the two now share that call.

**The other servers** were read for the same fault. An edge refuses a wildcard as its address for consoles. Its peers' port is quinn's, which names the source itself. The archive's server, HTTPS and the metrics use TCP.

**Test.** `a_server_that_listens_on_every_address_answers_from_the_one_that_was_asked`, for both families and for IPv4 on a socket of IPv6.
