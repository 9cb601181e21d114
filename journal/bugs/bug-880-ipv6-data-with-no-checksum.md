# Bug 880: a console heard nothing from a repeater that sends no checksums

**Found by** the tester of connectors.

**How it showed.** When a tunnel's data came over IPv6 with a UDP checksum of zero, the whole title came by unicast.

**Cause.** Linux drops such datagrams unless the socket asks for them.

**Fix.** A console's socket now asks. What it takes there is sealed by QUIC or by a channel's key, but for the tunnel's own few messages. That RFC 7450 lets a relay leave the checksum out is from memory, and was not checked against its text.

**Cost.** None was found.

**Test.** `a_console_hears_ipv6_datagrams_that_have_no_checksum`.
