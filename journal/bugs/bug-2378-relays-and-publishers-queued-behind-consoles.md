# Bug 2378: relays' fills and publishers queued behind consoles

The tester of the connectors killed the edge of a filling relay in a full fleet, and the fill stopped. The tester of studios could not publish a hotfix to a full fleet, since `publish` fetches the builds that it makes patches from.

Both download as consoles do, and neither gets a pass. Four things stood in their way: the answer to a probe, a shard with no time for handshakes, the limit on places, and the limits on joins. Their probes now say that they go first, and their handshakes carry a mark. The hello proves who they are, and the edge then admits them and lets them join beyond its limits. A console that only claims to go first is refused at its hello while the edge has no place for it.

The map bounds the relays, and each may have eight connections. Publishers choose their own identities, so together they get 64 places beyond the limit and whatever the relays leave of theirs. Anyone can copy a publisher's mark, so a shard takes only twenty such handshakes a second, apart from those of relays.

An edge can so have more connections than `max_connections`. Tests: `a_full_edge_gives_a_relays_fill_a_place_and_a_channel`, `a_publisher_is_invited_and_admitted_by_an_edge_with_neither_places_nor_time`, `connectors/relay-stops-filling-when-its-edge-dies-in-a-full-fleet.py` and `studio/hotfix-cannot-be-published-to-a-full-fleet.py`.
