# Bug 872: a gateway that woke from a pause served a withdrawn title

**Found by** the tester of the gateway.

**How it showed.** Gateways were stopped during a fetch by unicast, and continued 30 s after a withdrawal. 21 of 30 answered a new request with the title's bytes. A later tester of connectors woke them with no network, and 8 of 8 then served the title with no end.

**Cause.** A block keeps the fleet's answer good for 4 s from when it is read. Blocks that had waited in the socket revived an answer that had long run out.

**Fix.** The gateway notes four times a second that it runs. After a gap of a second, nothing that a download is given renews an answer from before the gap. That answer runs out as it would have, and the next comes from a question. This also keeps a revived answer out of an outage that follows.

The report proposed that only a question should ever revive an answer that has run out. A full fleet answers no question, so any stall of 4 s would then have cut a response that an edge was still serving. Dating a block from its order has the same fault on a slow line.

**Cost.** After a pause, each name that is being read costs one question. If the fleet is full just then, its responses are cut when their answers run out.

**Test.** `a_block_that_waited_out_a_pause_renews_nothing_until_the_fleet_has_been_asked`.
