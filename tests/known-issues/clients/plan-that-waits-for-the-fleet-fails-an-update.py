"""A plan that waits for the fleet keeps the game's files open, so an update beside it is refused as "in use".

1. A launcher's background check asks for a plan, with a low cap so as not to disturb.
2. Meanwhile the player starts the update.

Expected: a plan "changes nothing" (M12), and the update works.
With CONTROL=1 the plan has ended by then.
"""

import time

from harness import CONTROL, MB, need, noise, verdict
from harness.cases.clients import end, get, must_get, publish, start, start_get

lab = start()
for version in 1, 2:
    scripts = {f"scripts/{n}": noise((version, n), 50) for n in range(2000)}
    publish(lab, f"kestrel-{version}.0", {"main.pak": noise(0, 5 * MB) + noise(version, MB), **scripts})
must_get("kestrel-1.0", "game")
plan = start_get("kestrel-2.0", "game", "--dry-run", "--max-rate", "100kbit")
if CONTROL:
    end(plan)
else:
    time.sleep(2)
    need(plan.poll() is None, "the plan has ended")
code, words = get("kestrel-2.0", "game")
verdict(code, words)
