# Bug 871: a gateway lent one client's token to another

**Found by** the testers of the stated limits and of the gateway.

**How it showed.** After one buyer's request, clients with no token, a false one or a revoked one got the whole title. And when Bob sent one `HEAD` with a short-lived token, Alice's running response was cut as that expired, though hers was good for an hour.

**Cause.** Tokens, questions and answers were kept for each title, and a header's token became the title's. [That was chosen](../whose-token.md) to save keeping them for each token.

**Fix.** They are now kept for each *access*: a title with either the gateway's own tokens or one client's. A request has at most two accesses, and one function picks the one that the fleet allows, for new requests and running responses alike. So a launcher that sends its CDN's `Authorization` is still served by the gateway's own token. A revocation takes back only the answers of the same holder.

An object still has one download, under the access that started it. If that is refused, another response takes the download over, as it already did between two names of the same bytes. It now looks at the download's last refusal of a token, which news of a block does not clear.

A header's token renews a running response only if an edge has accepted both tokens, they have the same `iss` and `sub`, and the new one lasts at least as long. The old token then stands by itself again, so that a request which still sends it is refused once it expires.

**What failed.** The first version went by the claims alone, and took the case of two platforms with no `iss` and the same `sub` to be harmless. The tester of the fix showed that it is not: a ban of one cut the other's response, and a revoked player read on under the other's token. An edge now names the key's platform in `TokenAccepted`, and that must be the same too. Edges of 0.5 name none, so the confusion lasts until they are upgraded.

Starting a new download at each renewal would have been simpler, but checks the partial file again each time.

**Cost.** Each distinct token costs an edge a handshake, and one more every 10 s while it is used with no download of its own. While no edge is in reach, a client's new token gets 504. A client must send its token with every request.

**Tests.** `another_platforms_token_of_the_same_subject_renews_no_response`, `one_clients_token_admits_no_other_client`, `a_response_outlasts_the_token_of_the_housemate_who_began_its_download`, and the unit tests of `title_tokens.rs` and `bearer.rs`.
