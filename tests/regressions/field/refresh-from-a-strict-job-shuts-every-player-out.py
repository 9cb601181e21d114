"""A studio's export is served by an nginx that runs as another user, and players install from it. The daily `refresh`
then runs from a job with the umask 077, as suits one that handles the signing key.

Expected: players still install, or the command fails or warns. CONTROL=1 leaves the umask at 022.
"""

import os
from pathlib import Path

from harness import CONTROL, MB, need, verdict
from harness.cases import field
from harness.cases.field import Studio, is_same, nginx, said

studio = Studio()
studio.release("game-1", MB)
field.NGINX = field.NGINX.replace("master_process off; user root;", "user nobody nogroup;")
nginx("server { listen 127.0.0.1:8443 ssl; }")
need(studio.get("before") == 0, f"the first install failed: {said('before')}")
usual = studio.do("refresh").text
os.umask(0o022 if CONTROL else 0o077)
strict = studio.run("refresh --export export")
os.umask(0o022)
has_told = strict.code != 0 or len(strict.text.splitlines()) > len(usual.splitlines())
code = studio.get("after", "--timeout 8s")
mode = Path("export/public/names/live").stat().st_mode & 0o777
verdict(
    not is_same("game-1", "after") and not has_told,
    f"names/live has mode {mode:o}. get exited {code}: {said('after', 1)}",
)
