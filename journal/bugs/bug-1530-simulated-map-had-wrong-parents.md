# Bug 1530: the simulation gave edges a wrong map of a deep tree

**Found by** a study of crowded links.

**How it showed.** On a backbone, a metro link and four access links that all had room, the p99 stretch was 3.41. Without the metro link it was 1.12.

**Cause.** `Scenario::network_map` appended the tree to the simplest map. That has a second link, `narrowest`, so every index moved by one while the parents did not. Access links then hung from a link as slow as one of them, and edges divided that among all four. The table's row `links/metro` had always run on such a map. The product and the lab were not affected.

**Fix.** A scenario with a tree keeps only the backbone of the simplest map.

**Test.** `the_map_of_a_tree_has_its_links_with_their_own_parents`.
