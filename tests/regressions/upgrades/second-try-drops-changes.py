"""A second try at an upgrade dropped the changes that were made after the first.
This upgrades fleets of the real programs in TIDECAST_0_1 to TIDECAST_0_4, and kills `migrate` part-way.
"""

import os
from pathlib import Path

from harness import PROGRAM, ROOT, background, bug, fine

UPGRADE = ROOT / "crates/tidecast/tests/fixtures/upgrade-from"
RELEASES = "TIDECAST_0_1", "TIDECAST_0_2", "TIDECAST_0_3", "TIDECAST_0_4"

upgrades = {it: background([UPGRADE, os.environ[it], PROGRAM], f"{it}.log") for it in RELEASES}
for release, upgrade in upgrades.items():
    if upgrade.wait():
        bug(f"the upgrade from {release} failed:\n{Path(f'{release}.log').read_text()}")
fine("each upgrade kept every change")
