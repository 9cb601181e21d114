# Bug 670: a refused renewal or an expiry ended an update between its parts

**Found by** the tester of access, and the tester of connectors.

**How it showed.** A login service's error text in the token's file ended an update at its second patch, though the accepted token had ten minutes left. An expired token ended it after 30 s, even with `--wait`. Another title's token ended it in the middle of a patch.

**Cause.** The install kept only the newest text, and each part was a download that had not begun. Any refusal of an earlier build's patch gave that patch up, even the refusal of a renewal.

**Fix.** The install holds one set of tokens. Every part after the index outwaits an expiry. A patch is given up only when no token is left to try.

**Cost.** Each part may show a refused token once more.

**Test.** `a_refused_renewal_does_not_cost_the_next_part_its_token` and `an_install_outwaits_a_token_that_expires_between_its_parts`.
