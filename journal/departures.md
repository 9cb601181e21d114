# Why Tidecast departs from the draft

The [manual](../docs/internals/protocol.md#departures-from-the-draft) says what Tidecast does in place of each of these.

| The draft | Why not |
|---|---|
| `MC_*` are QUIC frames, and transport parameters negotiate them | quinn has no hook for new frames or parameters |
| Each group is a channel, with its own messages | A change of rate then costs the edge nothing |
| Unicast repair resends STREAM frames | Any coded packet replaces a lost one |
| The server picks a client's channels, and enforces its limits | Only the console knows its line |
| `MC_STATE` goes at once | That saves packets |
| One source for each channel | [Failover](../docs/internals/failover.md) |
| A key lasts until the next, and the server sends `MC_LEAVE` to a laggard | `MC_LEAVE` would come behind the key that it lacks |
| `MC_ACK` lists packets, and the first is prompt | It only shows that a sender is heard |
| `MC_INTEGRITY` before any packet is decoded | A hash for each packet would take 2.4% of the bytes by unicast |
| `MC_LIMITS` follows a migration, and falls under loss | The console leaves layers by itself |
| A client leaves its channels when its connection ends | A dead edge then costs no packets |
| A channel's streams count against `MAX_STREAMS` and `MAX_DATA` | One sender can't wait for the slowest of its members |
| A client leaves a channel that passes its Max Rate or Max Authentication Delay | It picks its own rate by joining layers, and each packet carries its own tag |
| A client obeys `MC_LEAVE` and `MC_RETIRE` unless the sequence number is stale | `MC_STATE` waits, so a valid number is often behind |
| A packet number is rebuilt from the largest opened so far | A member could forge a number far ahead, and stop others from opening packets |
| Fields have open sizes | That bounds an edge's work, and nothing would use more |

## Flexicast

Flexicast (draft-navarre-quic-flexicast) is a similar design, with which Tidecast can't talk. Its source resends what receivers lose, and waits for the slowest. Tidecast does neither, so that an edge's work for a member does not grow with its rate or its loss.
