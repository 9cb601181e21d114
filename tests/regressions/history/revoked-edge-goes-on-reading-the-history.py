"""An edge is revoked, as for a stolen host, and still mounts the folder of the archive. A preload is then published.

Expected: that edge learns nothing of it, since the history has the preload's index, and so its keys.
CONTROL=1 uses an archive's server, which refuses a revoked edge.
"""

import time
from pathlib import Path

from harness import CONTROL, background, need, verdict
from harness.lab import Lab

lab = Lab()
lab.init(3, *(["--archive", "tidecast://127.0.0.1:9000"] if CONTROL else []))
if CONTROL:
    background([lab.program, "archive", "--config", "fleet.archive/archive.toml"], "archive.log")
lab.bring_up(0, 1, 2)
lab.admin("certificate revoke edge-0")
time.sleep(3)
lab.publish_build("game-2", "--preload", "--release-in", "24h")
time.sleep(6)
index = lab.titles()["game-2"]["object"]
histories = [Path(f"host-{n}/data/history").read_bytes() for n in range(2)]
need(histories[1], "edge 1 has no history")
names_it = any(Path("host-0/data/objects").glob(f"*/{index}*"))
has_all = histories[0] == histories[1]
verdict(
    has_all or names_it, f"the revoked edge has the whole history: {has_all}. Its disk names the held index: {names_it}"
)
