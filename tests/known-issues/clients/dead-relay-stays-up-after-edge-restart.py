#!/usr/bin/env python3
"""What edges say of a relay "can be 5 s old" (relays.md). A relay dies with the edge that it reports to, and that edge
restarts at once. The other edges call the relay up for 7 to 12 s. CONTROL=1 leaves the edge dead.

Usage, as root: dead-relay-stays-up-after-edge-restart.py TIDECAST"""

import time

import clients_lib as lib

lib.fleet(edges=3)
lib.title("game", "100K")
lib.relay("relay", 130)
lib.set_map()
relay = lib.start_relay("relay")
lib.serves("relay")
rules = "".join(f"ip daddr {lib.v4(e + 1)} counter;" for e in lib.EDGES)
time.sleep(2)
lib.sh(f"nft 'table ip seen {{ chain out {{ type filter hook output priority 0; {rules} }}; }}'", on="relay")
time.sleep(3)
packets = [int(it.split()[0]) for it in lib.sh("nft list table ip seen", on="relay").split("packets")[1:]]
own = packets.index(max(packets))
others = [e for e in lib.EDGES if e != own]
if packets[own] <= 2 * sum(packets[e] for e in others):
    lib.give_up(f"the relay's edge is not clear from its packets: {packets}")
# An edge tells the others of a new title at once, so their 12 s begin now.
lib.title("patch", "100K")
lib.until(lambda: all(lib.metric(e, "relay_titles") == 2 for e in others), 30, "the edges to hear of the patch")
for process in relay, lib.EDGES[own]:
    process.kill()
    process.wait()
died, last_up = time.time(), {}
if not lib.CONTROL:
    lib.start_edge(own)
while (age := round(time.time() - died, 1)) < 14:
    last_up |= {f"edge {e}": age for e in others if lib.metric(e, "relay_up")}
    # It would wait for a dead edge.
    if not lib.CONTROL and age > 2 and lib.relay_status("relay").get("state"):
        last_up["status"] = age
    time.sleep(0.2)
if not lib.CONTROL and lib.EDGES[own].poll() is not None:
    lib.give_up("the edge did not restart")
# This allows for the 3.5 s in which a silent relay still counts as up, on top of the 5 s.
is_late = max(last_up.values(), default=0) > 8.5
lib.verdict(is_late, f"the seconds for which edge {own}'s dead relay was still up: {last_up}")
