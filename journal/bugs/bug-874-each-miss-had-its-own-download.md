# Bug 874: responses that missed a gateway's store were silent or cut

**Found by** the tester of the gateway, in two forms.

**How it showed.** Of 48 responses with no room in the store, about 23 had a head and no byte for 11 to 22 s. On a line of 2 Mbit/s, 11 to 15 of 40 slices failed.

**Cause.** Each such response had a download and a connection of its own. A line lets four connect every 3 s, and an edge ends an identity's oldest connection when it opens a ninth.

**Fix.** A title's responses share one object in memory, as they share one in the store. It keeps the blocks that any of them is about to send.

A download brought each block only once, which is why each response had its own. Starting a new shared one whenever a dropped block is needed again would start it over and over under clients that follow each other through a title. So `Control::forget` now tells a download that its sink has dropped a block.

**What failed.** The first version told only the receiver's ledger. Both of the testers' scripts passed with it, since their clients hardly return to a block. Two older tests did not, because the console's storage keeps a set of its own and threw the second copy away.

**Cost.** The hash list and the connection are now paid for once. A block that two clients read far apart in time still comes twice.

**Test.** `responses_that_miss_the_store_share_one_download`.
