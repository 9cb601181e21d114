"""A hotfix of one small file replaces the player's settings and mod, and downloads the whole game again.

1. Install 1.0: a program, settings, and one pack that has nearly all of its bytes.
2. The player changes the settings, and adds a translation with a tool that rebuilds the pack, so its bytes shift.
3. Update to 1.1, which changes only the program.

Expected: the update is quick, and leaves both files as they are, since both builds agree on them (M6, G7).
With CONTROL=1 the translation is added at the pack's end.
"""

from harness import CONTROL, MB, bug, fine, need, noise
from harness.cases.installs import fetched, must_get, publish, start
from harness.folders import differences, write

pack = noise("pack", 100 * MB)
old = {"game.bin": noise(1, 300_000), "data.pck": pack, "settings.ini": b"defaults"}
new = {**old, "game.bin": noise(2, 300_000)}
own = {"data.pck": pack + b"a translation" if CONTROL else b"a translation" + pack, "settings.ini": b"inverted"}

lab = start()
publish(lab, "kestrel-1.0", old)
publish(lab, "kestrel-1.1", new)
must_get("kestrel-1.0", "game", "--unicast-only")
write("game", own)
text = must_get("kestrel-1.1", "game", "--unicast-only")
need(not differences("game", {"game.bin": new["game.bin"]}), "the program was not updated")
if replaced := differences("game", own):
    bug(f"it replaced {replaced}, and downloaded {fetched(text)} bytes for a change of 300,000")
fine("both were left")
