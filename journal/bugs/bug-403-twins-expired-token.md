# Bug 403: One name's expired token cut the response of another

Found by the tester of clients.

**How it showed.** `beta` and `game` had the same bytes and a token each. A range of `beta` was read, and then all of `game`. That response stalled when the first token expired, and was cut 30 s later.

**Cause.** The one download ran under the first name. A response started its own only for a refusal of the name, as a refusal of the token was taken to hold for every name.

**Fix.** Any verdict on another name's download has a response start its own. The case passes.

**On the way.** The next tester found that the first name's response was then cut, even if a renewal came within its 30 s. It now joins the new download.
The test is `a_response_waits_for_a_late_renewal_though_its_twin_takes_the_download_over`.

**Cost.** None.

**Test.** `a_name_is_served_though_the_token_of_another_with_its_bytes_expires`.

**The same mistake elsewhere.** One title's expired or bad token took back the answers for all titles, which a full fleet would not have renewed. Only a revocation does so now, and the others run out within the lockout.
That was read, and not shown on the real programs. `one_titles_expired_token_takes_back_no_other_titles_answer` covers it. Both tests fail with their fixes taken out.
