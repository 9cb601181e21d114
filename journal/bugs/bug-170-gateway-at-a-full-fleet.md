# Bug 170: At a full fleet, a gateway served a withdrawn title

Found by the second tester of clients.

**How it showed.** The fleet was at `max_connections`, and the home's IPv6, which the profile listed first, led nowhere. A withdrawn title was served for as long as the fleet stayed full.

**Cause.** Each question began on the dead family, then heard "full" from the other, and was given up after 3 s as an outage. It is [bug 70](bug-70-gateway-took-delay-for-outage.md) with another trigger.

**Fix, cost and tests.** Those of bug 70: "full" is a sound from an edge, so no old answer stands in. The case last served the title 12 s after `withdraw`.
