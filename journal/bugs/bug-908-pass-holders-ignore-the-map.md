# Bug 908: consoles with only key passes ignored a lower map

**Found by** the tester of crowds.

**How it showed.** A link that the map gave 5 Mbit/s carried 19.9.

**Cause.** A pass kept the layers that were open when it was first made, and its holder was on no link.

**Fix.** Holders below one link who want the same layers count there as one member. Their layers follow what the links allow twice a second, and an answer has a channel status if that has changed. The link now carries 5.0 Mbit/s.

**Cost.** A shard's state for holders grows with the links, though still not with their number. The status is left out if the answer would be longer than its request. A holder that is not yet told can keep a layer that is sent for another link.

**Test.** `a_holder_is_kept_to_what_a_new_map_allows_and_is_told_so`.
