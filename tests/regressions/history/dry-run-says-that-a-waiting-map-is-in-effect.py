"""`network set --dry-run` says "The map is in effect already" of a map that waits for the archive.

1. With the archive down, set a map that adds a link. That exits 3. (CONTROL=1 leaves this out.)
2. Ask with `--dry-run` what the same file would change.

Expected (I1, archive.md): no exit 0 with "in effect" while `network show` lacks the link.
"""

import os
from pathlib import Path

from harness import CONTROL, need, verdict
from harness.lab import Lab

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
link = "[[link]]\nname = 'street'\nparent = 'backbone'\nrate = '500Mbit'\nprefixes = ['10.0.0.0/8']\n"
Path("map.toml").write_text(lab.admin("network show", quiet=True).out + link)
os.rename("fleet.archive", "away")
if not CONTROL:
    lab.unconfirmed("network set map.toml")
said = lab.run("network set map.toml --dry-run --fleet fleet")
need("street" not in lab.admin("network show").out, "the link is in effect")
verdict(said.code == 0 and "in effect already" in said.out, f"the link is not in effect, and it said {said.out!r}")
