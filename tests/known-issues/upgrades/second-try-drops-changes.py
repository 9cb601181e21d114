#!/usr/bin/env python3
"""A second try at an upgrade dropped the changes that were made after the first. That is mended.
This upgrades fleets of the real programs in TIDECAST_0_1 to TIDECAST_0_4, and kills `migrate` part-way.

Usage, as root: second-try-drops-changes.py TIDECAST"""

import os
import subprocess
import sys
from pathlib import Path

UPGRADE = Path(__file__).resolve().parents[3] / "crates/tidecast/tests/fixtures/upgrade-from"

for release in range(1, 5):
    if subprocess.run([UPGRADE, os.environ[f"TIDECAST_0_{release}"], sys.argv[1]], check=False).returncode:
        sys.exit(f"the upgrade from 0.{release} failed")
