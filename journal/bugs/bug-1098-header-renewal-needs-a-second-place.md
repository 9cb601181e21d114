# Bug 1098: in a full fleet, a header's token can't be renewed at a gateway

**Found by** the tester of connectors. **It is still open.**

**How it showed.** Each `HEAD` with the new token got 503, and the response was cut once the old one expired. The same tokens in a file work.

**Cause.** A header's token renews another only once an edge has accepted it, and that question needs a second place.

**What was weighed.** The gateway could show the token on the running download's connection. But only an edge can tell whose a token is, and it ends a connection that shows another identity's. The download would then return as that identity, which is the leak of [bug 871](bug-871-gateway-lends-tokens.md). A fix needs a message that asks about a token without using it, and none was built.

A second look weighed showing it only if its claims name the running token's issuer and subject. That is not safe either. The platform comes from the key that signed it, which a gateway doesn't have, and two platforms may share both claims.
`another_platforms_token_of_the_same_subject_renews_no_response` has that case. Nothing was built.

**Test.** `a_headers_token_can_be_renewed_in_a_full_fleet`, which is expected to fail.
