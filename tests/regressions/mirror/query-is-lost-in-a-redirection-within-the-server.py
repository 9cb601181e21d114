"""A mirror's URL is signed by its query. Its nginx has moved the export, and redirects within the same server.

Expected: the query goes with every request to that server, as a header does, and the game is installed. CONTROL=1
gives the signature as a header.
"""

from pathlib import Path

from harness import CONTROL, MB, noise, say, verdict
from harness.cases.mirror import URL, Studio
from harness.folders import write

studio = Studio()
write("game-1", {"levels": noise(1, MB)})
studio.release("game-1")
guard = 'set $both "$arg_sig$http_sig"; if ($both != abc) { return 403; }'
studio.nginx(f"location ~ ^/old(/.*)$ {{ return 302 $1; }} location / {{ {guard} }}")
Path("headers").write_text("Sig: abc\n")
options, query = ("--mirror-headers headers", "") if CONTROL else ("", "?sig=abc")
code, words = studio.get("live", "game", f"--timeout 5s {options}", url=f"{URL}/old{query}")
say(words, Path("requests").read_text()[:300])
verdict(code != 0, f"get exited {code}")
