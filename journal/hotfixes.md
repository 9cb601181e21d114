# A hotfix costs what changed

## The problem

A change of 100 kB in a title of 42 MB fetched all 42, though the old version lay at the output path.

## Blocks

A console already fetches the hash list, to prove what it decodes. So it hashes each span of an old file, keeps those that match, and
fetches nothing until that is done. The same search covers a partial file of another version and one whose record was lost. It replaced
the sampling of proofs over several rounds, which was the most intricate part of the file sink. The hotfix now fetches under 0.5 MB.

## Rows

Half a download is no longer half a file. It is coded rows, each a mix of the old version's bytes, and the case still took 43 MB.

| Option | Cost |
|---|---|
| Keep only the generations that did not change | Generations are strided, so a change of 1 GB in 48 touches all of them, and a small title has only one |
| Finish decoding the old version, from unchanged blocks | The rest of the title comes by unicast |
| Fetch the old bytes of the changed spans, and correct each row | The old version may be withdrawn |
| **Solve for the differences too** | One more row for each source row that changed |

The code is linear, and its random choices don't depend on the object. An old row is therefore the new version's row plus some of the
differences between old and new source rows. Precoding one bit for each changed row shows which. The solver takes the differences as
unknowns that start inactive, which took about 30 lines. With 16, 48 and 256 changed rows of 1,921, the old rows counted for all but that
many. The case took 29 MB, having received about 15 of the old version.

Each old row costs an XOR for half of the changed rows, where a row normally costs about 15 in all. So a generation with over 256 changed
rows drops its old ones. So does one that two hotfixes in a row have changed, and every generation if the length differs.

The scratch file keeps the hash list of its version, to tell what changed. A client can't be told of rows after it has begun, so the
download connects a second time, which is simpler than a new call in every program that drives a client.
