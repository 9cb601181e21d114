# Bug 1263: a long TMPDIR broke the tunnel to an IPv6 address

**Found by** a tester, as a lead in the fix for [bug 1005](bug-1005-tunnel-to-an-ipv6-address.md).

**How it showed.** With a `TMPDIR` of 120 characters or so, `publish` of such a URL through a proxy failed with "path must be shorter than SUN_LEN".

**Cause.** The tunnel's socket is in a private temporary folder, and a socket's path may have only 107 bytes.

**Fix.** A path that is too long is reached through the open folder, as `/proc/self/fd/N/socket`. An abstract socket was rejected, since any user could connect to it and use the proxy's password.

**Cost.** One more descriptor.

**Test.** `tests/known-issues/clients/ipv6-url-fails-through-proxy.py`, whose new step failed without the fix.
