"""A mirror redirects to a folder whose name has an accent. nginx puts that in `Location` as raw UTF-8.

The install should follow it, as curl and browsers do. CONTROL=1 gives the folder a name in ASCII.
"""

from harness import CONTROL, need, noise, sh, verdict
from harness.cases.specs import URL, Studio, is_same
from harness.folders import write

studio, folder = Studio(), "telechargements" if CONTROL else "téléchargements"
write("game-1", {"data.pak": noise(1, 300_000)})
studio.release("game-1")
studio.nginx(rules=f"rewrite ^/old/(.*)$ /{folder}/$1 redirect; location /{folder}/ {{ alias export/public/; }}")
need("tidecast" in sh(f"curl -sSL --cacert ca.pem {URL}/old/tidecast-mirror"), "curl does not follow it")
code, log = studio.get("live", "game", "--timeout 10s", url=f"{URL}/old")
verdict(code != 0 or not is_same("game-1", "game"), f"get gave {code}: {log.strip().splitlines()[-1]}")
