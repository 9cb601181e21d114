# Bug 669: a preload was thrown away, or left most of the download for the release

**Found by** the tester of folders, and the tester of studios.

**How it showed.** A folder with no record preloaded 43 MB, and fetched a patch of 22 MB at the release. A player who was one hotfix behind preloaded 3 kB, and then fetched 20 MB.

**Cause.** A preload did not recognise the folder, and took only the last patch of a route that it had not tried. The update gave no credit for what was stored.

**Fix.** Both choose their route with one function, in which stored bytes cost nothing. A preload takes all of the route, and goes round what it is refused.

**Cost.** A preload may take more room than before.

**Test.** `a_preload_takes_just_the_titles_that_the_update_will`.
