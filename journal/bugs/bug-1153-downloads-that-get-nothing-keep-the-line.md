# Bug 1153: downloads that got nothing kept the line from the others

**Found by** the tester of clients and connectors.

**How it showed.** A game and its add-on were put off while a launcher downloaded them. A third title then got no byte of an idle line until their new release. One download whose storage or callback hung did the same.

**Causes.** A download that was told to wait still claimed the line. A fruitless holder went behind the others for 20 s, which is just as long as the next one holds the line, so two of them took turns. And time spent waiting for storage never counted as fruitless.

**Fix.** A download that waits for its release claims nothing, but stays connected to hear of it. Fruitless downloads stay behind until every other has had its try. A wait for storage counts like any other, and such a download stays behind until that ends.

**What was rejected.** A longer time behind for each other download. After an outage, the most urgent of a hundred titles would then wait for half an hour.

**What failed.** At first a download counted as put off only while it was connected. The tester of players found that over eight of them end each other's connections, and then claimed the line again. It now counts so until it is offered its title.

**Cost.** A download whose storage took over 20 s for one write may get the line back 20 s after that ends.

**Tests.** `downloads_that_get_nothing_do_not_keep_the_line_between_them` and `a_download_whose_storage_hangs_leaves_the_line_to_the_others`.
`what_the_downloads_may_take_adds_up_to_the_cap` used a wait for storage to keep its holder in place. Its downloads now get bytes instead, and its assertions are unchanged.
