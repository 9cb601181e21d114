# Bug 400: Clearing a gateway's store cut its responses

A tester of the gateway left it as a lead.

**How it showed.** The store was deleted 7 s into a download. curl's response was cut within a second, though the manual allows the folder to be cleared at any time.

**Cause.** A download ends when its file is gone, and every response that needed another block ended with it.

**Fix.** Such a response starts a new download, as it does when another name's download is stopped. The same run now gives a whole copy.

**Cost.** None, beside fetching again what was deleted.

**Test.** `a_response_outlasts_the_clearing_of_the_store`. It fails with the fix taken out.

**Still open.** The next tester found that a response whose client has paused holds the deleted file open. On a disk with no room for a second copy, the other responses are then cut. No fix was tried.
`tests/known-issues/clients/cleared-store-on-tight-disk-cuts-response.py` shows it.
