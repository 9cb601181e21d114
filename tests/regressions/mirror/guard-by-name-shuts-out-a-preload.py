"""A platform guards its mirror as the manual says: a player gets the marker, and the files in `names` and the folders
in `titles` that begin with their build's name. The build is a preload, and has the manual's name `kestrel-1.1`.

Expected: the player can preload it. CONTROL=1 names it `kestrel-11`, with no dot.
"""

import re
from pathlib import Path

from harness import CONTROL, MB, noise, say, sh, verdict
from harness.cases.mirror import Studio
from harness.folders import write

studio = Studio()
name = "kestrel-11" if CONTROL else "kestrel-1.1"
write("out", {"levels": noise(1, MB)})
studio.do(f"publish out --name {name} --preload")
studio.key = studio.do("refresh").out.strip()
studio.nginx(f'if ($uri !~ "^/(tidecast-mirror$|(names|titles)/{re.escape(name)})") {{ return 403; }}')
code, words = studio.get(name, "game", "--preload --timeout 5s")
say(sh("ls export/public/names"), words, Path("requests").read_text())
verdict(code != 0, f"get --preload exited {code}")
