"""A home without multicast gets its channels from a repeater. As the manual says, the map lists the repeater on "the link
just above it", which is the home's own link.

Expected: `status --links` shows its rate under RELAYED, which is what "the map's relays and repeaters send to them".

With CONTROL=1 the map lists the repeater one link further up.
"""

import json
import time
from pathlib import Path

from harness import CONTROL, MB, need, until, verdict
from harness.bridge import host, without_multicast
from harness.cases.operator import start_get
from harness.provider import Provider

REPEATERS = 'repeaters = ["192.0.2.131:2268"]'


def street():
    links = json.loads(lab.run("status --fleet fleet --links --json", quiet=True).out)["links"]
    return next((it for it in links if it["name"] == "street"), {"repeated": 0})


lab = Provider().found(3)
lab.start_repeater(host("repeater", 131))
lab.set_map("" if CONTROL else REPEATERS)
if CONTROL:
    Path("map.toml").write_text(Path("map.toml").read_text().replace('name = "north"', f'name = "north"\n{REPEATERS}'))
    lab.admin("network set map.toml")
lab.title("game", 300 * MB)
get = start_get(lab, without_multicast(host("home", 200)), "game")
need(until(lambda: street()["repeated"], 20), "the home did not take the repeater")
time.sleep(10)
link = street()
lab.run("status --fleet fleet --links")
taken, shown = link["crowd"]["delivered_bps"]["repeater"] / 1e6, link["relay_bps"] / 1e6
need(get.poll() is None and taken > 20, f"the home gets only {taken} Mbit/s from the repeater")
verdict(shown < taken / 2, f"the home gets {taken:.0f} Mbit/s from the repeater, and RELAYED is {shown:.1f}")
