"""A mirror has moved to a folder with an accent in its name, and its nginx redirects there. curl follows that.

Expected: the game is installed. CONTROL=1 names the folder with no accent.
"""

from harness import CONTROL, MB, need, sh, verdict
from harness.cases.field import URL, Studio, is_same, nginx, said

folder = "telechargements" if CONTROL else "téléchargements"
studio = Studio()
studio.release("game-1", MB)
sh(f"mkdir site; cp -a export/public site/{folder}")
rule = f"location ~ ^/games/(.*) {{ return 301 /{folder}/$1; }}"
nginx(f"server {{ listen 127.0.0.1:8443 ssl; root site; {rule} }}")
need(sh(f"curl -sSL --cacert ca.pem {URL}/games/tidecast-mirror").startswith("tidecast"), "curl did not follow")
code = studio.get("copy", "--timeout 10s", url=f"{URL}/games")
verdict(not is_same("game-1", "copy"), f"get exited {code}: {said('copy')}")
