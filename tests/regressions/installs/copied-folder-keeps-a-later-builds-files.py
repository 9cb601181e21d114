"""A folder that was copied elsewhere, without its attributes or anything beside it, is rolled back exactly.

Expected: the file that only the later build has is gone. With CONTROL=1 the folder is not copied.
"""

from pathlib import Path

from harness import CONTROL, MB, bug, fine, need, noise, sh
from harness.folders import get, install, publish, up


def body():
    one = {"game.bin": noise("program", MB), "data/main.pak": noise("pack", 4 * MB)}
    two = {**one, "data/added.pak": noise("added", MB)}
    publish("kestrel-1.0", one)
    publish("kestrel-1.1", two)
    install("kestrel-1.1", "game", two)
    folder = "game" if CONTROL else "elsewhere/game"
    sh("mkdir", "elsewhere")
    sh("cp", "-r", "game", "elsewhere")
    code, words = get("kestrel-1.0", folder)
    need(code == 0, f"the rollback failed: {words}")
    if Path(folder, "data/added.pak").exists():
        bug("the later build's file is still there")
    fine("the folder is the earlier build")


up.start()
body()
