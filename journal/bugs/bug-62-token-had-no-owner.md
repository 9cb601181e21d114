# Bug 62: A good token was thrown away, expiry came unwarned, and renewals spun

Found by the tester of the gateway and tokens and the tester of the console's library.

**How it showed.** Two error texts in a gateway's token file gave 403, though the token before them had an hour left. A title that waited for its turn got no
warning and ended as expired, and lost a good renewal if a bad one followed. An application that renewed on each warning did so over 300 times a minute if its
login service was 2 s ahead, or issued tokens for 60 s.

**Cause.** No edge ever said that a token was good. So four places guessed: the receiver kept the last four, `Control` the last one, the gateway two, and each of the edge's
sessions warned afresh. A download that had hung up heard no edge, so nothing could warn it.

**Fix.** An edge answers each good hello and renewal with `TokenAccepted`, which has the token's mark and its time left. One `Tokens` keeps the last accepted token and up to seven given since,
for all rounds of a download and all downloads of a gateway. The console warns by its own count, once for each token, asleep or not. A sleeping download connects once to show a renewal. An early token is shown again when the accepted one has used
half of what it had left.

**Not done.** The design had refusals shared too. But `NotEntitled` holds for one title, and `BadToken` ends when a key is added, so each download keeps its own, and a shared refusal only puts a token last in the order.
The design also warned at half of any life under two minutes. That breaks the promised minute for a first token of 70 s, so the gap is counted from the last warning instead.

**Cost.** One message of about 20 bytes for each hello and renewal, and one connection for each renewal of a sleeping download.

**Tests.** The unit tests of `token.rs`. The test of expiry in `commands/tokens.rs` failed once on the way, by its own mistake: a layer that is joined late is given keys that the console already holds, and it took those for new ones. It now compares their ends.

## A console that no edge has answered

**How it showed.** `get` had a token for 70 s and reached no edge, and gave no warning. The same holds in the queue at a full fleet, and for a renewal during an outage. An application that renews only when it is warned then lost its download.

**Cause.** Only an edge told the console when a token expires.

**Fix.** Once a token has gone unjudged for 3 s, the console reads its `exp` and goes by its own clock. That only times the warning, and an edge's word replaces it. A token that seems expired already gives no guess, since a clock that is hours ahead would have
every renewal warned of. For such a clock, a token that an edge refuses as expired is warned of then, which leaves the application 30 s. Those warnings are 15 s apart.

**On the way.** The first form used `serde_json`. Its comparisons with integers broke type inference in the library's own tests, as they would in applications, so the claim is found by its name.

**Tests.** The last three unit tests of `token.rs`, and that of `expiry.rs`. Each fails with its part of the fix taken out. The run of `get` failed on the old code, and now warns 60 s ahead.
