"""On an exFAT that is mounted through FUSE, an update takes no name in the game by a rename.

Every rename there replaces, so it could delete a save that was made just before.
"""

import os
import re
from pathlib import Path

from harness import MB, bug, fine, need, noise, sh
from harness.disks import card
from harness.folders import differences, get, install, publish, up

PLAYER = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def body():
    old = {"game.bin": noise("old", 9 * MB), "slot": b"empty"}
    new = {"game.bin": noise("new", 9 * MB), "slot": b"still empty", "maps/first": b"new"}
    publish("kestrel-1.0", old)
    publish("kestrel-1.1", new)
    with card():
        install("kestrel-1.0", "card/game", old, "--unicast-only")
        Path("card/game/slot").write_bytes(b"level 57")
        sh("chmod -R a+rwX .")
        need(os.stat("card/game/slot").st_uid == 0, "the card is not root's")
        code, words = get("kestrel-1.1", "card/game", "--unicast-only", before=PLAYER)
        if code == 0 or differences("card/game", {**old, "slot": b"level 57"}):
            bug(f"another user's update was not refused before any change: {words}")
        tracer = ["strace", "-fyzo", "trace", "-e", "trace=/^rename"]
        code, words = get("kestrel-1.1", "card/game", "--unicast-only", before=tracer)
        need(code == 0, f"the update failed: {words}")
        if differences("card/game", {**new, "slot.yours-1": b"level 57"}):
            bug("the folder is not the build and the save")
    taken = re.findall(r'<([^<>]*)>, "([^"]*)"(?:, \w+)?\) = 0', Path("trace").read_text())
    need(taken, "no rename was seen")
    names = [f"{folder}/{name}" for folder, name in taken]
    if in_game := [it for it in names if "card/game/" in it and ".tidecast/" not in it]:
        bug(f"these names were taken by a rename: {in_game}")
    fine("each name was made anew")


up.start()
body()
