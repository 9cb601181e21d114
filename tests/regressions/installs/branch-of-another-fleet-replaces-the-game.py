"""Two fleets each have a branch called `live`, for two games.

Expected: the second is refused in the folder of the first. With CONTROL=1 its branch has another name.
"""

import shutil
from pathlib import Path

from harness import CONTROL, MB, bug, fine, need, noise
from harness.folders import differences, get, install, publish, up


def start_fleet(game, branch):
    up.start()
    build = {f"{game}.pak": noise(game, MB)}
    publish(f"{game}-1.0", build, "--product", game)
    up.admin("branch", "set", branch, f"{game}-1.0")
    return build


def body():
    kestrel = start_fleet("kestrel", "live")
    install("live", "game", kestrel)
    up.stop()
    for folder in Path().glob("fleet*"):
        shutil.rmtree(folder)
    other = "stable" if CONTROL else "live"
    start_fleet("osprey", other)
    code, words = get(other, "game")
    if differences("game", kestrel):
        bug(f"get exited {code} and deleted the game")
    need("--replace" in words, words)
    fine("the game is whole")


body()
