# Bug 115: one relay's key could hold any number of connections

**Found by** the tester of the clients and connectors.

**How it showed.** An edge with `max_connections = 20` gave leases on 100 connections that showed one relay's key.

**Cause.** A relay's reporting connection took no place.

**Fix.** It takes one of eight places of that relay's own, and the oldest is superseded. They are apart from the consoles' places for two reasons: a full edge must still hear its relays, and a relay that fills eight titles must not push out its own reports.

**Cost.** None.

**Test.** `one_relays_key_reports_on_eight_connections_at_most`.
