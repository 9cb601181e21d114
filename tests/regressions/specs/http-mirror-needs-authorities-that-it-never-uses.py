"""A machine with no bundle of certificate authorities installs a pinned build from a mirror at an http:// URL.

That needs no certificate, so it should work. CONTROL=1 leaves the machine an authority.
"""

import os
from pathlib import Path

from harness import CONTROL, noise, sh, verdict
from harness.cases.specs import Studio, is_same
from harness.folders import write

studio = Studio()
write("game-1", {"data.pak": noise(1, 300_000)})
build = studio.do("publish game-1 --name game-1").out.split()[0]
studio.nginx(rules="listen 127.0.0.1:8080;")
if not CONTROL:
    for name in ["SSL_CERT_FILE", "SSL_CERT_DIR"]:
        os.environ.pop(name, None)
    for folder in ["/etc/ssl", "/usr/lib/ssl", "/etc/pki"]:
        if Path(folder).is_dir():
            sh("mount", "-t", "tmpfs", "tmpfs", folder)
result = studio.run(f"get game-1 -o game --mirror http://127.0.0.1:8080 --expect-hash {build} --timeout 10s")
verdict(result.code != 0 or not is_same("game-1", "game"), f"get gave {result.code}: {result.text.strip()[-250:]}")
