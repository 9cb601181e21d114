"""A site answers a missing file with its front page and status 200, in chunks, so with no length. A studio has
withdrawn a build that a small patch leads through. A player of the build before it updates.

Expected: the player does without that patch, as when the page has a length. CONTROL=1 gives the page its length.
"""

from pathlib import Path

from harness import CONTROL, MB, need, noise, say, verdict
from harness.cases.mirror import Studio, is_same
from harness.folders import write

studio = Studio()
for n in 1, 2, 3:
    write(f"game-{n}", {"levels": noise(1, 4 * MB), "version": noise(n, 5000)})
studio.release("game-1")
studio.release("game-2")
studio.do("publish game-3 --name game-3 --from game-2")
studio.do("branch set live game-3")
studio.do("withdraw game-2")
Path("export/public/index.html").write_text("<html>" + "Our games. " * 2000 + "</html>")
studio.nginx(f"ssi {'off' if CONTROL else 'on'}; location / {{ try_files $uri /index.html; }}")
need(studio.get("game-1", "game")[0] == 0, "the first build was not installed")
code, words = studio.get("live", "game", "--timeout 20s")
say(words[-500:])
verdict(code != 0 or not is_same("game-3", "game"), f"the update exited {code}")
