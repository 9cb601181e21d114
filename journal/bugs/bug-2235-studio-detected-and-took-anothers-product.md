# Bug 2235: a studio detected another's build, and took its product

**Found by** a tester. The studio `kite` published the index of `hawk`'s build, from `hawk`'s mirror, as a plain file. Its list showed the product `hawk/game` for that file exactly if the fleet had the build. The fleet then took `kite`'s own builds of that product.

**Cause.** Products were noted by the index's hash alone, so any title with those bytes had one. A studio may state any product that one of its titles has.

**Fix.** A stated product belongs only to the build that the index names. Reading the rest showed three more ways in, which are shut too:

- The answer that prepares a publish gave the history's bytes for any title with that hash, which showed that it had them.
- The check of a studio's product ran only if the publisher called its file an index. Consoles go by the bytes, so the edge now reads any studio's title that is short enough to be one.
- A publisher could list another's part with its index, and the refusal named that build's product. The edge now drops such names.

**Cost.** A studio can't publish another's index as a plain file, whether or not the fleet has it. A copy of an index under another name no longer shows a product.

**Tests.** `studio-detects-and-takes-another-studios-product.py` and `a_copy_of_an_index_shows_a_studio_nothing_and_gives_it_no_product`. The first and last of the three have no test, since only a changed client can see them. The fixture of `history/products/tests.rs` now names the build in its indexes, as real ones do.
