# Bug 400: Clearing a gateway's store cut its responses

A tester of the gateway left it as a lead.

**How it showed.** The store was deleted 7 s into a download. curl's response was cut within a second, though the manual allows the folder to be cleared at any time.

**Cause.** A download ends when its file is gone, and every response that needed another block ended with it.

**Fix.** Such a response starts a new download, as it does when another name's download is stopped. The same run now gives a whole copy.

**Cost.** None, beside fetching again what was deleted.

**Test.** `a_response_outlasts_the_clearing_of_the_store`. It fails with the fix taken out.

## On a tight disk

The next tester found that a response whose client had paused held the deleted file open. On a disk with no room for a second copy, the other responses were then cut.

**Fix.** A download that finds its file gone takes its reader from every response, so the file closes. The tester's run now gives a whole copy.

**Cost.** A response that had all of its range in the deleted file now waits for the rest to be fetched again.

**Test.** `a_paused_client_keeps_no_room_for_a_download_that_was_deleted`. It fails on the old code.

## While a title is being checked

The tester of clients cleared the store during the check that follows a restart, and the request got 500. A missing file meant a new start only once the title was open.
It now does before that too, unless the folder has a link, which may lead nowhere. The test is `a_request_outlasts_the_clearing_of_a_title_that_is_being_checked`.
