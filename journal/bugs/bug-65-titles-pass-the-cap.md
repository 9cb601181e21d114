# Bug 65: several titles together passed the application's cap

The testers of the console's library and of the gateway found it. Two titles took 28.5 Mbit/s under a cap of 20, and sixteen small ones took 1.5 under a cap of 1.

**Causes.** Three of the five rules for a title's unicast did not take off what it had lent. Each waiting title also had a floor of 0.5% of the slowest line, which nobody paid for.

**Fix.** One rule takes layers and loans from one total. Under a cap, the line sets each waiting title's floor, and takes the floors off the cap of the title that has the line. The two cases now take 18.6 Mbit/s of payload, and 1.04 Mbit/s with Ethernet's headers.

**Tests.** `what_the_downloads_may_take_adds_up_to_the_cap`, and `a_download_by_unicast_lends_part_of_its_cap_to_waiting_titles`. The first fails if the floors are not taken off, and the second if the loans are not.

## The rest of it

Four more things passed the cap. The review of the first fix named the first two, and measuring their fix showed the others.

| What passed it | Fix |
|---|---|
| The hash list, which is about 1.5 MB for 48 GB, came at the slowest line's rate or more | The console sends `CapHashes`, with what its layers and loans leave of the cap. Layers leave it 3%. A waiting title with no wanted range asks for no list |
| Every waiting title had a floor of 16 kbit/s, so more than 31 for each Mbit/s took over half of the cap | Only as many fetch as half of the cap pays for. They pass their shares on after 20 s |
| An edge sent no slower than 16 kbit/s, whatever the cap | It goes down to 1 kbit/s, and under that the console takes nothing |
| Each connection brings about 4 kB, and a gateway makes several for each title | The line counts them, and halves its cap until they are paid for |

`get` and the line now count pieces of the hash list as progress, since under a cap it can take over a minute.

These are one run each through a gateway, with Ethernet's headers, and a client that tries again after a 503.

| Requests | Before | Now |
|---|---|---|
| 80 titles of 30 kB at once, under 0.5 Mbit/s | 0.71 Mbit/s for 37 s, and 116 answers of 503 | 0.37 Mbit/s for 100 s, and 356 |
| 48 titles of 200 kB, 16 at a time, under 1 Mbit/s | 1.02 Mbit/s for 87 s, and none | 0.97 Mbit/s for 95 s, and 9 |

**What failed.** The first version let only three waiting titles fetch under any cap below 8 Mbit/s, and the gateway's case with sixteen requests at once then had 503s. Three is now the limit only after an edge has ended a connection for a newer one.

**Cost.** Many small titles under a low cap take longer, as the table shows. Under a cap, unicast blocks wait for a slower hash list: 12 s for 48 GB at 1 Mbit/s, by arithmetic. An edge of 0.3 skips `CapHashes`, and keeps its old floor.

**Tests.** `the_hash_list_comes_no_faster_than_the_cap`, `the_hash_list_is_held_to_the_cap_as_that_changes`, `neither_blocks_nor_the_hash_list_go_faster_than_a_console_asks`, and four in `line.rs`.
Each fails with its part of the fix taken out. The run of eighty titles failed on the old code.
