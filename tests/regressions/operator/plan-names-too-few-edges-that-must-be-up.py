"""`plan` is asked about a small release, and answers "Edges: 3, of which 1 must be up". The script makes a fleet of as
many edges as it advises, and leaves only as many running as it says must be.

Expected: that fleet serves.

With CONTROL=1 the crowd is large enough that the load alone needs most of the edges.
"""

import json
from pathlib import Path

from harness import CONTROL, until, verdict
from harness.lab import Lab

Path("map.toml").write_text('[[link]]\nname = "backbone"\nrate = "40Gbit"\nprefixes = ["10.0.0.0/8"]\n')
lab, crowd = Lab(), f"plan map.toml --size 48GB --consoles {300_000 if CONTROL else 50_000}"
lab.must(crowd)
edges = json.loads(lab.must(f"{crowd} --json", quiet=True).out)["edges"]
count, needed = edges["with_spares"], edges["needed"]
lab.init(count)
lab.bring_up(*range(count))
lab.publish("game")
lab.stop(*range(needed, count))
until(lambda: not lab.status()["can_serve"], 8)
serves = lab.can_serve(25) and lab.gets("game")
verdict(
    not serves, f"plan says that {needed} of {count} edges must be up, and with that many the fleet serves: {serves}"
)
