# Bug 113: a URL with an IPv6 address can't be published through a proxy

**Found by** the tester of the clients and connectors. [Bug 1005](bug-1005-tunnel-to-an-ipv6-address.md) mends it.

**How it showed.** `publish https://[2001:db8::99]:8443/dlc.bin` with `HTTPS_PROXY` set failed with "Invalid Server Name" until its timeout. Nothing was published. curl got through, and so did `publish` with no proxy.

**Cause.** reqwest 0.13.6, the newest release, gives TLS the URL's host with its brackets when it has tunnelled through a proxy (`connect_via_proxy` in its `connect.rs`). It has no setting for that name.

**Why it is open.** The fix belongs in reqwest. Carrying a patched copy, or a second HTTP client, is out of proportion to a clear failure that a host name avoids.

**A second look.** There is still no newer release. The same host goes into the `CONNECT` line, where it needs its brackets, and it fails to parse before any TLS setting is used. So neither another spelling of the URL nor a verifier of our own helps.

**Test.** `tests/known-issues/clients/ipv6-url-fails-through-proxy.py`.

**A third look.** reqwest and hyper-util still have no newer release. A connector layer can't read or change the address, so the only way left is to make the tunnel here, hand it to reqwest over a local socket, and follow redirects by hand. That was not tried.

**What changed.** `publish` now fails at the first try, and says to use a host name or to download the file. It used to try for a minute, and then gave only reqwest's words.
