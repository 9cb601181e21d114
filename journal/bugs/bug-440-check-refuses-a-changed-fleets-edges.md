# Bug 440: no edge started under systemd after the edges had changed

**Found by** a tester of the operator's tools.

**How it showed.** After `add-edge`, `replace-edge` or `remove-edge`, `tidecast check` failed on every `edge.toml` in the fleet's folder. The unit runs that command before each start.

**Cause.** `check` took any file with the key `next_edge_id` for a `fleet.toml`. An earlier fix in this version had put that key in `edge.toml` too.

**Fix.** A file that lists `peers` is an edge's.

**Test.** `edges::a_fleet_from_init_can_have_every_edge_swapped_for_another` now checks the files after an edge is added. It fails without the fix.
