# Bug 1423: a label's or a base's product was ignored

**What happened.** A folder of another game had lost its record, but kept its label. `get --product` took the launcher's word over that, and replaced the game. And `publish --from FOLDER` took another product's folder, and declared it kin.

**Cause.** Both paths had a statement at hand and did not ask for it.

**Fix.** A label of another product voids the launcher's word, as a record does. A named folder is checked by its record, and by the fleet's build with the same hash.

**Tests.** `the_fleets_word_that_they_are_two_products_outweighs_all_others` and `patches_and_branches_stay_within_a_product_whatever_the_builds_are_called`.
