# Bug 1421: a branch's move gave another game its product

**What happened.** Under 0.6, a test branch had named two games. Its move to a new build gave that build's product to both. The other game's launcher was then refused, and `get` deleted that game with exit 0.

**Cause.** A move gave its product to the branch's whole history, which nobody had stated. The rule was new with products.

**Fix.** A move gives nothing. A branch only vouches for its own builds, to consoles that ask for that branch. `set-product` is the one way to give a product, and prints each build.

**Test.** `a_branch_stays_within_the_first_product_that_it_moves_to_and_gives_it_to_no_build`, and the branch `qa` in `folders-of-0.6-carry-on.py`.
