"""With no holes, a piece that is staged far into a file takes the room of all before it. That must count only once.

1. Each pack of a game ends as it begins, so its last piece is staged with its first.
2. Kill `get` once all the packs have their whole lengths, on a card that has room for the game, but not for two.

Expected: the same command finishes the install.
With CONTROL=1 nothing is killed.
"""

from pathlib import Path

from harness import CONTROL, MB, bug, fine, need, noise, until
from harness.disks import card, leave
from harness.folders import differences, get, publish, start_get, up

PACK = 20 * MB
game = {f"{it}.pak": (bytes(MB) + noise(it, PACK - 2 * MB) + bytes(MB), 0o777) for it in "abcd"}


def staged():
    return sum(it.stat().st_size for it in Path("card/game/.tidecast").glob("*/*") if it.name.isdigit())


up.start()
publish("kestrel-1.0", game)
with card(size=200 * MB):
    leave(6 * PACK)
    if not CONTROL:
        process = start_get("kestrel-1.0", "card/game", "--unicast-only", "--max-rate", "20Mbit")
        need(until(lambda: staged() == 4 * PACK, 60), "the packs' ends were not staged")
        process.kill()
        process.wait()
    code, words = get("kestrel-1.0", "card/game", "--unicast-only")
    is_installed = code == 0 and not differences("card/game", game)
fine("the install went on in the room that it had") if is_installed else bug(words)
