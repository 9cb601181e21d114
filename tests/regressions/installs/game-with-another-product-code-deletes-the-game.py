"""Another game must not replace the installed one, though their names differ only in digits.

Expected: a build that shares no path and no byte with the installed one is refused, with nothing changed,
unless it is of the same product. With CONTROL=1 the names differ in a letter too.
"""

from harness import CONTROL, MB, bug, fine, noise
from harness.folders import differences, get, install, publish, up


def body():
    other = "xsku-20917" if CONTROL else "sku-20917"
    game = {"game.bin": noise("program", MB), "data/main.pak": noise("pack", 4 * MB)}
    publish("sku-10442", game)
    publish(other, {"other/isles.pak": noise("isles", MB)}, "--product", "isles")
    install("sku-10442", "game", game)
    code, _ = get(other, "game")
    if gone := differences("game", game):
        bug(f"get {other} exited {code} and deleted {gone}")
    remake = {"remade/all.pak": noise("remade", MB)}
    publish("sku-30001", remake, "--from", "sku-10442")
    for name, build in ("sku-30001", remake), ("sku-10442", game):
        if get(name, "game")[0] or differences("game", build):
            bug(f"{name} was refused, though the studio had declared it a version")
    fine("the game was whole until a version of it was asked for")


up.start()
body()
