#!/usr/bin/env python3
"""Another game replaces the installed one, if their names differ only in a word of digits.

Expected: a build that shares no path and no byte with the installed one is refused, with nothing changed.
With CONTROL=1 the names differ in a letter too.
"""

from folders_lib import CONTROL, MB, bug, differences, fine, get, install, main, noise, publish


def body():
    other = "xsku-20917" if CONTROL else "sku-20917"
    game = {"game.bin": noise("program", MB), "data/main.pak": noise("pack", 4 * MB)}
    publish("sku-10442", game)
    publish(other, {"other/isles.pak": noise("isles", MB)})
    install("sku-10442", "game", game)
    code, _ = get(other, "game")
    if gone := differences("game", game):
        bug(f"get {other} exited {code} and deleted {gone}")
    fine("the game is whole")


main(body)
