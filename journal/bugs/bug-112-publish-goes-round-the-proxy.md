# Bug 112: `publish` went round a proxy that it could not read

**Found by** the tester of the clients and connectors.

**How it showed.** With the user `CORP\ana` in `HTTPS_PROXY`, a `^` in the password or a space at the end, curl used the proxy. `publish` went straight to the origin, and exited 0.

**Cause.** reqwest reads the variable itself, and treats a value that is no URI as if it were not set.

**Fix.** `publish` first parses each such variable with the same parser, and fails with its name, but not its value. Passing the value to `Proxy::https` was rejected: that parser reads a backslash as a slash, and would
have connected to a host called `corp`.

**Cost.** A bad `HTTP_PROXY` or a SOCKS `ALL_PROXY` now stops an `https://` source too, even where `NO_PROXY` or `HTTPS_PROXY` would have made it moot.

**Test.** `a_proxy_that_cannot_be_read_is_not_gone_round`.
