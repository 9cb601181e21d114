# Bugs 1424 to 1428: a launcher's word outweighed what the fleet knew

**Found by** a tester who pointed one game's launcher at another game's older folder.

**How it showed.** `get --product kestrel` deleted hawk with exit 0, though the fleet knew hawk's product.

**Cause.** The launcher's word settles whatever is unknown, and too much was unknown.

| Bug | Why | Fix |
|---|---|---|
| 1424 | The fleet only compared two products, and the wanted build had none. | It now sends the installed build's product, and the console compares that with its launcher's. |
| 1425 | A record of 0.5 names no title, so the fleet was never asked. | The console asks by the build's hash. Edges note that from the indexes in the history. |
| 1426 | For the same reason, such a folder could not follow its branch. | The same. |
| 1427 | The launcher vouched for a journal's target before the record was looked at. | Its word counts only if neither is another game. |
| 1428 | A build that a branch was set to by a slip, and rolled back from, vouched for the folder and gave the branch its product. | Two known products outweigh a branch's past. A build that the branch has left gives it only a product that its index states. |

**What is left.** Anyone who has a build's files can work out its hash, so an answer for every hash would let a studio detect another's files. The fleet therefore answers only for a build that the branch has named, or whose product is of the wanted product's studio. The rest is a known issue.

A product that only a launcher once stated, and that the record kept, still yields to the fleet's word, since that is how a slip in a launcher is corrected.

**Tests.** The five scripts in `tests/regressions/upgrades/` that end in `another-product`, `no-product`, `no-patch` and `folder-away`. Each fails without the fix.
