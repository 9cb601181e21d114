"""A mirror's nginx takes ten requests a second from each address, with no burst, which is its default. A studio has
withdrawn a build that a patch leads through. A player installs the build before it, and then updates.

Expected: the update does without that patch, and ends. CONTROL=1 allows a burst of five.
"""

from pathlib import Path

from harness import CONTROL, MB, need, noise, verdict
from harness.cases.field import Studio, is_same, nginx, said

studio = Studio()
for n in 1, 2, 3:
    Path(f"game-{n}").mkdir()
    Path(f"game-{n}/pack").write_bytes(noise(0, 4 * MB))
    Path(f"game-{n}/version").write_bytes(noise(n, 5000))
    studio.do(f"publish game-{n} --name game-{n} --hold {'--from game-2' if n == 3 else ''}")
    if n == 1:
        studio.do("branch set live game-1")
        studio.key = studio.do("refresh").out.strip()
        limit = f"limit_req zone=each {'burst=5' if CONTROL else ''}; limit_req_status 429;"
        zone = "limit_req_zone $binary_remote_addr zone=each:1m rate=10r/s;"
        nginx(f"{zone} server {{ listen 127.0.0.1:8443 ssl; {limit} }}")
        need(studio.get("copy") == 0, f"the first install failed: {said('copy')}")
    else:
        studio.do(f"branch set live game-{n}")
studio.do("withdraw game-2")
code = studio.get("copy", seconds=80)
verdict(not is_same("game-3", "copy"), f"the update exited {code}: {said('copy', 1)}")
