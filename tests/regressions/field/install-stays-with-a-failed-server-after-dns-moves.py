"""In mid-install a mirror's nginx loses its storage, and answers 503. The platform moves the mirror's name to a sound
server. A new `get` works at once.

Expected: the running install finishes too, within a minute. CONTROL=1 has the failed server close each connection.
"""

import time
from pathlib import Path

from harness import CONTROL, MB, ended, need, verdict, wait_for
from harness.cases.field import Studio, is_same, name_mirror, nginx, said

studio = Studio()
studio.release("game-1", 20 * MB)
closing = "keepalive_timeout 0;" if CONTROL else ""
nginx(
    f"server {{ listen 127.0.0.1:8443 ssl; {closing} if (-f {Path.cwd()}/broken) {{ return 503; }} }}"
    "server { listen 127.0.0.2:8443 ssl; }"
)
get = studio.start_get("copy", "--wait --max-rate 24Mbit")
wait_for(lambda: Path("requests").read_text().count(" 206 ") >= 2, 20, "the install to begin")
Path("broken").touch()
wait_for(lambda: " 503 " in Path("requests").read_text(), 20, "the first failure")
time.sleep(1)
name_mirror("127.0.0.2")
need(studio.get("other") == 0, f"a new install failed: {said('other')}")
code = ended(get, 60)
failed = Path("requests").read_text().count("127.0.0.1:8443 503")
verdict(
    code != 0 or not is_same("game-1", "copy"), f"exit {code}, after {failed} tries of the old server: {said('copy')}"
)
