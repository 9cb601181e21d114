"""One byte of a held build's bundle rots. Its release then fails, so the studio publishes the same folder again.

Expected: that mends the build, as it does on a fleet, and players get it. CONTROL=1 changes no byte.
"""

from pathlib import Path

from harness import CONTROL, MB, noise, say, verdict
from harness.cases.mirror import Studio, is_same
from harness.folders import write

studio = Studio()
write("game-1", {"levels": noise(1, MB)})
write("game-2", {"levels": noise(2, 4 * MB)})
studio.release("game-1")
studio.do("publish game-2 --name game-2 --hold")
if not CONTROL:
    part = max(Path("export/private/bundles/game-2").iterdir(), key=lambda it: it.stat().st_size)
    data = bytearray(part.read_bytes())
    data[MB] ^= 1
    part.write_bytes(data)
studio.attempt("branch set live game-2")
studio.attempt("publish game-2 --name game-2")
refresh = studio.attempt("refresh")
studio.nginx()
say(studio.get("live", "game", "--timeout 5s")[1])
has_it = is_same("game-2", "game")
verdict(not has_it, f"after a second publish, refresh exited {refresh.code}, and a player got the build: {has_it}")
