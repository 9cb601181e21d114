# Bug 65: several titles together passed the application's cap

The testers of the console's library and of the gateway found it. Two titles took 28.5 Mbit/s under a cap of 20, and sixteen small ones took 1.5 under a cap of 1.

**Causes.** Three of the five rules for a title's unicast did not take off what it had lent. Each waiting title also had a floor of 0.5% of the slowest line, which nobody paid for.

**Fix.** One rule takes layers and loans from one total. Under a cap, the line sets each waiting title's floor, and takes the floors off the cap of the title that has the line. The two cases now take 18.6 Mbit/s of payload, and 1.04 Mbit/s with Ethernet's headers.

**What is left.** An edge sends no slower than 16 kbit/s, so more than 31 waiting titles for each Mbit/s of the cap can still pass it. The hash list, which is about 1.5 MB for 48 GB, still comes at the slowest line's rate or more.

**Tests.** `what_the_downloads_may_take_adds_up_to_the_cap`, and `a_download_by_unicast_lends_part_of_its_cap_to_waiting_titles`.
