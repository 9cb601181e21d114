# Bug 204: titles shared IPv6 groups in a fleet with over 4,095 of them

**Found by** a tester, by reading. It was not tried on the real programs.

**How it showed.** In a fleet with both families, titles whose numbers were 4,095 apart had the same IPv6 groups. A console would have been sent both titles' packets, and dropped the other's.

**Cause.** IPv6 groups go by the title's number, which wrapped where IPv4's Ethernet addresses do.

**Fix.** They no longer wrap. The first 4,095 titles keep their groups.

**Cost.** None.

**Test.** `no_two_titles_of_a_full_log_share_an_ipv6_group`, which was not run without the fix.
