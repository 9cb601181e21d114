"""A relay that fetches a title before its release has delivered nothing to a player, and saved nothing.

CONTROL=1: no relay runs.
"""

import time

from harness import CONTROL, verdict
from harness.provider import Provider

lab = Provider().found(1)
lab.add_relay("relay", 130)
lab.set_map()
lab.publish("patch", size=20_000_000, options="--release-in 1h")
if not CONTROL:
    lab.start_relay("relay")
    lab.await_relay("relay")
time.sleep(2)
status = lab.status()
figures = {name: status[f"{name}_bytes"] for name in ("sent", "delivered", "backbone_saved")}
verdict(figures["delivered"] or figures["backbone_saved"], f"with no player yet, status has {figures}")
