"""Another product is installed into a game's folder with no --replace, and the game can then not be updated.

1. Install a game that has nearly all of its bytes in one pack. The player adds a translation, which shifts them.
2. Get an add-on, which is another product, into the same folder. The folder's record is sound, and names the game.
3. Update the game.

Expected: step 2 is refused as another game (M1, G10), and step 3 works.
With CONTROL=1 the translation is added at the pack's end.
"""

from harness import CONTROL, MB, bug, fine, noise
from harness.cases.installs import get, must_get, publish, start
from harness.folders import write

pack = noise("pack", 100 * MB)
old = {"game.bin": noise(1, 300_000), "data.pck": pack}

lab = start()
publish(lab, "kestrel-1.0", old)
publish(lab, "kestrel-1.1", {**old, "game.bin": noise(2, 300_000)})
publish(lab, "kestrel-soundtrack", {"music.pck": noise(3, MB)}, "--product", "soundtrack")
must_get("kestrel-1.0", "game", "--unicast-only")
write("game", {"data.pck": pack + b"a translation" if CONTROL else b"a translation" + pack})
add_on, _ = get("kestrel-soundtrack", "game", "--unicast-only", "--product", "soundtrack")
update, text = get("kestrel-1.1", "game", "--unicast-only", "--product", "game")
if add_on == 0 or update != 0:
    bug(f"the add-on gave exit {add_on}, and the game's update gave exit {update}: {text.strip().splitlines()[-1]}")
fine("the add-on was refused, and the game was updated")
