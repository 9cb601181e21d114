"""Three edges of one core each run under a `ulimit` a little over the least, with a map of 15,000 links and a feed of
2 million homes. The operator sets a map of 170,000 links.

Expected: the fleet takes it or refuses it, and every edge runs on. CONTROL=1 sets one of 40,000, which is refused.
"""

import os
import time

from harness import CONTROL, say, verdict
from harness.cases.history import write_homes, write_map
from harness.lab import Lab, log_end

STEM = "north-east-district-exchange-olt-port"
lab, cores = Lab(), sorted(os.sched_getaffinity(0))
lab.init(3)
lab.wrappers = {n: ["taskset", "-c", cores[n % len(cores)], "prlimit", f"--as={300 << 20}"] for n in range(3)}
lab.bring_up(0, 1, 2)
lab.publish("game")
write_map("map.toml", 15_000, prefixes=3, stem=STEM)
lab.admin("network set map.toml")
write_homes("homes", 2_000_000, f"{STEM}-1")
lab.admin("network feed homes")
write_map("map.toml", 40_000 if CONTROL else 170_000, prefixes=3, stem=STEM)
lab.run("network set --fleet fleet map.toml")
time.sleep(2)
dead = [n for n, edge in lab.edges.items() if edge.poll() is not None]
for n in dead:
    say(f"edge {n} ended with {lab.edges[n].poll()}: {log_end(n)}")
verdict(dead, f"the edges {dead} have died. A player gets the title: {lab.gets('game')}")
