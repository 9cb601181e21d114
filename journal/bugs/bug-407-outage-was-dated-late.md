# Bug 407: A gateway that was downloading dated an outage late

Found by the tester of the fifth fixes to the gateway.

**How it showed.** Clients read 20 stored titles while another downloaded, and the line was cut. About a tenth of the responses were cut too, though a response is to outlast an outage.

**Cause.** Some seconds into the outage, the download joined its lowest layer again and told of its old keys. It can also say that it gets no blocks. The gateway took either for a sound from an edge, so the oldest answers no longer counted as fresh when the outage began.

**Fix.** Only a new key is a sound, and word of no blocks is none. The second change alone did nothing for the case, which passes with both.
Since [bug 507](bug-507-served-gateway-took-itself-for-cut-off.md), the time of an edge's last message takes the place of new keys.

**Cost.** None was found. An edge that lives and sends no blocks is still heard by its refusals.

**Tests.** `a_download_that_gets_no_blocks_does_not_put_off_the_start_of_an_outage` covers the second change, and fails without it. `responses_outlast_an_outage_beside_a_download_however_old_their_answers_were` covers the first. If every key counts as a sound, 2 of its 20 responses are cut.
