"""Another game with the same paths must not replace the installed one, though no name has a version.

Expected: it is refused, with nothing changed. With CONTROL=1 the names end in a version.
"""

from harness import CONTROL, MB, bug, fine, noise
from harness.folders import differences, get, install, publish, up


def body():
    one, other = (f"sku-{code}" + "-1.0" * CONTROL for code in (10442, 20917))
    games = {it: {"game.bin": noise("engine", MB), "data/main.pak": noise(it, 4 * MB)} for it in (one, other)}
    for name, game in games.items():
        publish(name, game, "--product", name)
    install(one, "game", games[one])
    code, _ = get(other, "game")
    if gone := differences("game", games[one]):
        bug(f"get {other} exited {code} and replaced {gone}")
    fine("the game is whole")


up.start()
body()
