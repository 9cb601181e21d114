# Bug 2021: a gateway cut the response whose request had renewed its token

**Found by** a tester of passes.

**How it showed.** In a full fleet, a client opened a second connection with a later token. An edge accepted that by the download's pass, but the response was cut 26 s in. The first went on.

**Cause.** A new token makes a new access. Once it is accepted it renews the earlier access, which later requests then get. The request that brought it stayed with the new one, which has no download, so no key ever renewed its answer. With room in the fleet it asked again on a connection, and nothing showed.

**Fix.** That request moves to the earlier access too.

**Test.** `tests/regressions/tokens/gateway-cuts-the-response-to-a-renewed-token.py`.
