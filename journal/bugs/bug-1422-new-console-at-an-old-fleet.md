# Bug 1422: a new console could not follow a branch at a fleet of 0.6

**What happened.** Every update was refused, unless the launcher stated a product.

**Cause.** Only a new edge can say that a branch has named the installed build, and an old edge's silence looked like a new one's ignorance.

**Fix.** A new edge always answers. With no answer, the record's note of its branch counts if the fleet has the installed build's own title, which another fleet's branch of the same name would not show. That first left out players whose tokens list only the branch, and whose build was rolled back, so the patch back from their build counts as well. It shows only which fleet this is. With no such patch they are refused until the edges are upgraded or the launcher states its product.

**Test.** The folder `early` in `folders-of-0.6-carry-on.py`.
