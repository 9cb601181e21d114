# Bug 1005: a URL with an IPv6 address could not be published through a proxy

**Found by** the tester of the clients and connectors, as [bug 113](bug-113-ipv6-url-through-a-proxy.md), which has the cause.

**Fix.** For such a URL, `publish` makes the tunnel itself with hyper-util, and reqwest reaches it through a private Unix socket. Redirections to and from such a URL are followed by hand.

**Cost.** About 100 lines, which can go once reqwest strips the brackets. Each such request has a connection of its own.

**Test.** `tests/known-issues/clients/ipv6-url-fails-through-proxy.py`, which failed in CI as expected. It now also has redirections, an `https://` proxy and a proxy that is down, and replaces the test of the old refusal.
