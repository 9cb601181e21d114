# Bug 1060: three answers still took a title's number for its identity

**Found by** an audit of the places that [bug 600](bug-600-lost-title-served-for-the-next.md) had left.

**How it showed.** After a restore had lost a publish, and another title had taken its number:

- An edge believed a relay's first report, so it named that relay to consoles and showed it as ready, though it had the lost object.
- A relay that had seen the lost title go took the next one for old, and left it out if its disk was full.
- A console's failed download of the lost title was taken out of its link's count when that console began the next one.

None of these could change a byte.

**Cause.** The number was a plain integer, so nothing stopped code from comparing it or keeping things under it.

**Fix.** A title's number is now a `TitleNumber`, which can't be compared, ordered or hashed. All comparisons and keys use `TitleId`, at relays too. The integer comes only from `on_the_wire`, for messages and for the choice of groups and senders. A relay reports the object behind each number, and its edge drops those that differ. A title is new to a relay if it is later than every title that is still listed. An edge stops awaiting a download whose title is no longer listed.

The rest of the audit found nothing to mend.

| Place | Why a reused number or name gives no wrong answer |
|---|---|
| Key passes and publishers' passes | They are sealed under an epoch's secret. Entries are given up only with their group, and a new group has only new secrets. |
| Tickets | They sign the object's hash. |
| Channels | Their IDs and keys come from the incarnation and the object. Heartbeats' numbers are looked up in the present catalogue, and only an edge with a lease is a candidate. |
| Gateways and relays' fills | They go by the object's hash. |
| Repeaters | They know only groups and sources. |
| An edge that stops at a conflicting `Start` | It leaves its group first, which ends its lease. A group makes no epoch until its `Start` is confirmed, so no old catalogue ever has a new lease. |

**What was rejected.** Another hash for the IDs of downloads. Edges of 0.5 compare them, so each console that moved during an upgrade would count as failed.

**Cost.** A relay's report has about 12 more bytes for each title. A relay of 0.5 is believed as before. A console that begins the next title before its edge has next asked about it still leaves the count.

**Test.** The simulation's trial `lost-tail` runs the real fleet, edges and consoles through such a restore, and checks every byte and nonce. One seed in four has a conflicting `Start`. It fails if `TitleId` is cut down to the number. The three faults have `a_relay_with_the_object_of_a_lost_publish_is_not_taken_to_have_the_title_of_that_number`, `a_title_that_takes_the_number_of_a_lost_publish_is_new` and `a_failure_of_a_lost_publish_is_not_taken_back_for_the_title_that_has_its_number`.
