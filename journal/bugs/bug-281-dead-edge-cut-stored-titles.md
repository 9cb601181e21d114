# Bug 281: One dead edge made a busy gateway cut its responses

Found by the third tester of the clients and connectors.

**How it showed.** Clients read 250 stored titles, 30 ms from the fleet. When one edge of three died, 42 responses were cut, and new requests got 503. In a home that blocks UDP, 64 of the 250 got 503 with no fault.

**Cause.** Each name needs a question every 10 s, and three run at a time. Each dialled a random edge, so a third spent most of their time on the dead one. And as long as any running response's question was queued, no new request's was put.

**Fix.** A question dials the edge that last answered first. Questions go in the order in which they came, until a running response's has waited 4 s. Both forms of the case then kept all 250 responses, and served a further title.

**Not done.** One connection could ask about many names, but that needs a new message at every edge. As it is, the gateway refuses new names with 503 once its questions fall 4 s behind.

**Cost.** One gateway's questions all go to one edge. Different gateways still choose at random.

**Tests.** `questions_go_to_the_edge_that_last_answered_and_not_to_one_that_may_be_dead` and `a_running_response_overtakes_a_new_request_only_once_it_has_waited`. The first fails on the old code, and the second uses a new function.

## Another fleet at the last address

Found by the tester of the second fixes to the gateway. With a host name in the profile, and another fleet's edge at the address that last answered, every request got 502.
That edge was rejected before the name server had answered, so all known edges were foreign, and the next question began there again. A question that ends so now forgets the remembered addresses and is put again.

The case passes. `another_fleet_at_the_address_that_last_answered_does_not_stop_a_gateway` fails on the old code.
