# Bug 2278: a pinned install took the mirror's word for its product

**Found by** reading the journal of the mirror, which listed it as left to do.

**What happened.** A pin covers a build's files and not its index. A mirror with no key and no trust could state any product, the folder recorded that as final, and the real game of that product could later replace the folder unasked.

**The fix.** The product of such an index is dropped, unless the application has stated the same one. A later install from a fleet or a signed mirror gives the folder its product.

We thought of recording it as a claim that counts only against other unproven claims, which would have kept every pinned update working. But the mirror makes both claims, so that proves nothing.

**The cost.** With no stated product, a pinned update works only from a build that the new index lists as a version. That list is unproven too, so a lying mirror can still have a pinned build replace another game, if the launcher points it at that game's folder and states no product.

**The test** is `a_pinned_install_takes_no_product_that_nobody_has_vouched_for`.
