# The caller says which token is for which title

## The problem

A gateway read every token from one file, into one pool of up to 1,024 that all its titles shared. To keep the pool small, it guessed from unverified claims which token renewed which.
An edge ended the connection when it refused a renewal, and did not say which token it meant. Each fix refined a guess
([501](bugs/bug-501-refused-renewal-was-never-shown-again.md), [502](bugs/bug-502-escaped-title-dropped-a-wide-token.md), [505](bugs/bug-505-early-renewal-doubled-the-questions.md)), and three known issues were left:
two in which a good token was dropped, and one in which a renewal for a revoked identity ended a download.

## The design

Each title has its own `Tokens`: the last that an edge accepted, and those given since. Nothing reads a token's titles, key or issuer. The gateway is told a title's token by the request's header, by the title's file, or by the default file.
An edge answers a bad renewal with `RenewalRefused`, which names the token and ends nothing. It also checks revocations before it says that a token is accepted, since the console then forgets its older ones.
An older console skips the new message. An older edge still ends the connection, and the next hello tells which token it meant.

## Options that were weighed and not built

| Option | Why not |
|---|---|
| One accepted token and one candidate | A good renewal that is followed by a damaged one would be lost, if no edge saw it between the two. So would a token that came before its key, once the default file holds another title's. So eight of each kind are kept, and only its own kind pushes a token out |
| Every refusal of the last token waits 30 s | `get` with a mistyped token, and a revoked console, would take 30 s to say so. Only a download that has begun, or one with an expired token, waits |
| A header's token serves only its own request | Answers and downloads would be kept for each token, and a launcher that sends its CDN's `Authorization` would get 403. The gateway has no login, and the manual says so |

A launcher that writes more than eight titles' tokens to the one file before it asks for any must now name their titles. That is the price of not reading claims.

A refused renewal now costs an edge one signature check, where it cost two handshakes. One that may become good is shown again each time the accepted token's life has halved, which is 6 times in a minute.

## What failed

At first a download that had run out of tokens simply told its application the first cause again. The simulation's check that every refusal which a console tells was made by an edge forbids that.
So the token that it lost is shown once more, as in 0.4, and the edge has the last word.

## Tests that were replaced

| Old | New |
|---|---|
| `a_token_that_names_no_key_issuer_or_title_is_still_lost_to_those_of_another_key`, `a_titles_token_whose_key_was_not_trusted_is_still_lost_to_that_of_another` | `a_token_that_came_before_its_key_outlasts_any_number_for_other_titles`, on a running fleet |
| `a_refused_renewal_of_a_revoked_identity_still_ends_the_download_with_no_wait`, `a_renewal_whose_key_was_not_trusted_is_shown_once_more_when_the_old_token_ends` | `a_refused_renewal_is_shown_once_more_when_the_old_token_ends_and_hides_nothing` |
| The eleven tests of one pool among several titles and of its order of trials, and that of `token_scope.rs` | `no_run_of_other_titles_tokens_pushes_out_one_that_is_good_or_may_become_so`, `one_titles_verdicts_are_not_anothers`, and the gateway's `tokens.rs` |
| The two tests of when an early renewal is shown again | `a_refused_renewal_is_shown_again_on_its_connection_only_if_it_may_become_good` |
| `a_revocation_is_final_only_once_no_newer_token_may_allow_the_title` | `a_revocation_ends_a_download_only_if_it_has_no_other_identitys_token` |
| `a_hello_and_a_renewal_are_held_to_the_same_rules` expected a bad renewal to end the session | It expects the session to end when the first token does |

The two tests of an untrusted key's successor became one. `no_run_of_untried_renewals_pushes_out_the_accepted_token_or_a_likely_one` expects two more hellos, since error texts now have their own eight places.

## A revocation that was hidden

Of 3,600 seeds of `mixed` from 7000000, 11 failed. Eight ended with `BadToken`, two never completed, and one was silent.
The refusal check and the new rules on silence were suspects, but the checkers and the edges were right. In the four traces of the first two kinds that were read, the console had been revoked, and `Token::note_cause` ranked an earlier refusal above that.
After a damaged token, the download ended with `BadToken`. After an expiry it never ended: each fresh token got `Revoked`, the expired one was shown again, and the application was asked for another. That cost two handshakes and a login about every 5 s.

A revocation is now the cause if no edge had judged that token before, or if the download has not begun. The second rule is for a gateway's next request, which shares tokens that are already judged. No seed found that, and a unit test shows it.
Letting every revocation win was weighed and not built, since a stranger's renewal that was refused long before would again end a download with no wait.
The price is that a download with no good token ends at once if it is given another identity's revoked one. The console reads no claims, so it can't tell that from its own.

The same seeds now have one failure, 7000021. Its console loses 20% on the backbone and 3% on its line, so its connection is not [live](live-connections.md), and its application is told so about every 4 s.
Only one of two edges can be reached. In 10 s it sent that edge five packets, and had no answer. The checker is stricter than the promise there, and stays so. It joins the known issue of the lone edge.
Other changes then let that seed pass, with no change to the search. So its test gives the home 30 twins and tries 30 seeds, of which the ninth shows the same silence.

The two expected failures in `later_seeds.rs` are now ordinary tests, with the same seeds. `every_console_completes_after_mixed_faults` is renamed `a_revoked_console_stops_renewing_its_expired_token`.
