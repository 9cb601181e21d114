# Bug 600: a name gave the bytes of a title whose publish was lost

**Found by** the testers of access and of keys.

**How it showed.** A restore lost a publish while one edge ran on, cut off. Once it returned, `get patch` there said "verified" of a private beta, and a gateway gave out a title under embargo. With more channels in the new title the edge aborted, and with the same bytes it sent a channel that no other edge announced.

**Cause.** A title's number is its place in the history, so the next publish takes a lost one's. Keyrings, elections, demand, sources, holders of passes and links' costs were all kept by number, and never checked again.

**Fix.** All of those are keyed by `TitleId`, which only a whole `Title` gives. It covers the number, the incarnation, the object, the plan and the groups. The channel sender drops the state of any ID that the catalogue lacks, which stops its channels. A session whose name has come to stand for another ID is refused, and says hello again. Tickets, proofs of grace, stores and block caches already went by the incarnation or the object, and passes go by name.

**What was rejected.** Restarting the edge's serving state when it gives up entries. That needs a signal to reach every thread in step with the catalogue, and drops consoles whose titles did not change.

**Cost.** A key has 48 bytes instead of 4. Heartbeats and relays' reports still name titles by number, so for a moment one can start a needless channel or name a relay that lacks the object. Neither can change a byte. The count of each title's consoles goes by number too, and ends with their sessions. The number is still a plain integer, so the compiler does not stop a new map from using it.

These are the places that still go by number. A type that can't be a key would have to change all of them, and the messages between edges.

| Where | What a reused number can do |
|---|---|
| The sender's `heartbeat.rs`, `lacking.rs`, `peers.rs` and `candidates.rs` | Start a needless channel, or choose another sender, until the next heartbeats |
| Its `links/relays.rs`, `links/review.rs` and `relay_session.rs`, and the relay's `demand.rs` and `stock.rs` | Name a relay that lacks the object, or misjudge demand, until the next report |
| Its `stats.rs` and `links/outcomes.rs` | Count a console for the wrong title |

**Test.** `nothing_of_a_lost_title_is_served_for_the_one_that_takes_its_number` draws the moment, the name, the bytes and the channels. It checks the offer, the announced channel, and each packet's channel and number.
