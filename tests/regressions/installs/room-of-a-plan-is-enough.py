"""An update fits in the room that its plan names, whatever keeps the old pack from giving up its own."""

import os
import re
import shutil
from pathlib import Path

from harness import MB, bug, fine, noise
from harness.disks import card, leave, mount_ext4
from harness.folders import get, install, publish, up

PACK = noise("pack", 40 * MB)
OLD, NEW = ({"main.pak": (start + PACK, 0o777)} for start in (b"old", b"new"))


def update_in_planned_room(disk, case):
    game = Path(disk, "game")
    install("kestrel-1.0", game, OLD, "--unicast-only")
    if case == "linked":
        os.link(game / "main.pak", game / "backup")
    if case == "modded":
        with (game / "main.pak").open("ab") as pack:
            pack.write(b"a mod")
    amount = re.search(r"need about ([\d.]+) MB", get("kestrel-1.1", game, "--dry-run")[1])
    room = int(float(amount[1]) * 1e6)
    if case == "plain" and room > len(PACK) / 2:
        bug(f"a plain hotfix is said to need {room} bytes")
    before = set(Path(disk).iterdir())
    leave(room, disk)
    code, words = get("kestrel-1.1", game, "--unicast-only")
    if code:
        bug(f"{case}: {room} bytes were not enough: {words}")
    shutil.rmtree(game)
    for filler in set(Path(disk).iterdir()) - before:
        filler.unlink()


up.start()
publish("kestrel-1.0", OLD)
publish("kestrel-1.1", NEW)
mount_ext4()
for case in "plain", "linked", "modded":
    update_in_planned_room("disk", case)
with card(size=200 * MB):
    update_in_planned_room("card", "exFAT")
fine("each fitted")
