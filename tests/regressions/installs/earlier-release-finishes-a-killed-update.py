"""An update is killed at each of its renames in turn, and 0.6 finishes it, as after a launcher is rolled back.

The two files that the player has changed are always kept. With CONTROL=1 the program under test finishes it.
"""

import itertools
import os
import shutil
from pathlib import Path

from harness import CONTROL, PROGRAM, bug, fine, need, sh
from harness.folders import differences, get, install, publish, up, write


def body():
    old, new = ({"settings": f"default {it}".encode(), "slot": b"empty", "version": it.encode()} for it in "12")
    own = {"settings": b"inverted", "slot": b"level 57"}
    publish("kestrel-1.0", old)
    publish("kestrel-1.1", new)
    install("kestrel-1.0", "played", old)
    write("played", own)
    for count in itertools.count(1):
        shutil.rmtree("game", ignore_errors=True)
        sh("rm -f game.tidecast; cp -a played game")
        up.program = PROGRAM
        killer = ["strace", "-fo", "trace", "-e", f"inject=renameat2:signal=KILL:when={count}"]
        if get("kestrel-1.1", "game", before=killer)[0] == 0:
            break
        up.program = PROGRAM if CONTROL else os.environ["TIDECAST_0_6"]
        code, words = get("kestrel-1.1", "game")
        found = [it.read_bytes() for it in Path("game").iterdir() if it.is_file()]
        if code != 0 or differences("game", new) or any(it not in found for it in own.values()):
            bug(f"after a kill at rename {count}, the folder has {found}: {words}")
    need(count > 6, "it was hardly ever killed")
    fine("nothing was lost")


up.start()
body()
