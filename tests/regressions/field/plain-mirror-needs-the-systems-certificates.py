"""A machine with no certificate authorities, such as a minimal container, installs a pinned build from a mirror on
plain HTTP.

Expected: the game is installed, as no certificate is involved. CONTROL=1 gives the machine one unrelated authority.
"""

import json
from pathlib import Path

from harness import CONTROL, MB, verdict
from harness.cases.field import Studio, is_same, nginx, said

studio = Studio()
studio.release("game-1", MB)
pin = json.loads(studio.do("list --json").out)[0]["build"]
nginx("server { listen 127.0.0.1:8080; }", ("127.0.0.1", 8080))
Path("none").mkdir()
store = {"SSL_CERT_FILE": "ca.pem" if CONTROL else "none/absent.pem", "SSL_CERT_DIR": "none"}
code = studio.get("copy", f"--expect-hash {pin} --timeout 10s", url="http://127.0.0.1:8080", env=store)
verdict(not is_same("game-1", "copy"), f"get exited {code}: {said('copy', 1)}")
