# Bug 2280: the HTTP client failed where curl did not

**Found by** three testers, who compared it with curl.

| What happened | The cause | The fix |
|---|---|---|
| A name's second address was never tried | With no time for connecting, hyper waits for the first as long as the kernel does | It gets the request's patience, which it divides among the addresses |
| A plain `http://` mirror needed the system's authorities | They were loaded when the client was made | If they can't be loaded, only an `https://` request fails, as a fault of the certificate |
| A SOCKS `ALL_PROXY` that did not apply ended an install at its first outage | Every variable was checked, whatever the URL | Only the one that applies is |
| A redirection to a path with an accent was not followed | The field was read as ASCII | It is read as UTF-8 |
| A signed query was lost in a redirection within the server | Only headers and the password followed | The query does too, if the location has none |
| `Retry-After` was ignored as a date | The mirror had a reader of its own | Both users share one |
| A proxy hid the player's provider | The URL for the address saw the proxy's | It is asked with no proxy, and if that fails the address is unknown |

A fixed time for connecting would have been simpler, but reqwest counts the lookup in it, and a dead first name server takes 5 s. So the pool is made again when the patience grows.

A wrong key or proxy now ends an install only if it has no fleet. In an outage it is the fault `Unusable`, and the install waits.

**The cost.** Each new connection to a name whose first of two addresses is dead takes 3 s.

**The tests** are the scripts of those names in `tests/regressions`.
