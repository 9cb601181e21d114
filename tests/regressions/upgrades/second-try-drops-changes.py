"""A second try at an upgrade dropped the changes that were made after the first.
This upgrades fleets of the real programs in TIDECAST_0_1 to TIDECAST_0_4, and kills `migrate` part-way.
"""

import os
import subprocess

from harness import PROGRAM, ROOT, bug, fine

UPGRADE = ROOT / "crates/tidecast/tests/fixtures/upgrade-from"

for release in "TIDECAST_0_1", "TIDECAST_0_2", "TIDECAST_0_3", "TIDECAST_0_4":
    if subprocess.run([UPGRADE, os.environ[release], PROGRAM], check=False).returncode:
        bug(f"the upgrade from {release} failed")
fine("each upgrade kept every change")
