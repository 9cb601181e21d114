"""On an exFAT card with clusters of 128 KiB, an update counts the room of its new folders.

It is refused with the old build whole, and is applied once it has the room that it has asked for.
"""

import os
import re

from harness import MB, bug, fine, noise
from harness.disks import card, leave
from harness.folders import differences, get, install, publish, up


def body():
    old = {"game.bin": noise("old", MB)}
    new = {"game.bin": noise("new", MB), **{f"level-{it}/map": noise(it, 100) for it in range(60)}}
    publish("kestrel-1.0", old)
    publish("kestrel-1.1", new)
    with card():
        install("kestrel-1.0", "card/game", old, "--unicast-only")
        leave(14 * MB)
        words = get("kestrel-1.1", "card/game", "--unicast-only")[1]
        lacking = re.search(r"(\d+) more bytes", words)
        if not lacking or os.path.exists("card/game/.tidecast/journal") or differences("card/game", old):
            bug(f"it was not refused before any change: {words}")
        os.truncate("card/other", os.path.getsize("card/other") - int(lacking[1]) - MB // 8)
        code, words = get("kestrel-1.1", "card/game", "--unicast-only")
        if code != 0 or differences("card/game", new):
            bug(f"that room was not enough: {words}")
    fine("the folder was always a whole build")


up.start()
body()
