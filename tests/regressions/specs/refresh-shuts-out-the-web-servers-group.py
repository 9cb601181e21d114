"""An export is a CI user's. Root has shut `public` to all but the web server's group, to which CI does not belong:
`chgrp -R www-data public; chmod -R o-rwx public`. Players install. CI then runs the daily `refresh`, with the umask 022.

Expected: players still install, as with 0.7, or the command fails or warns. CONTROL=1 leaves the `chmod` out.
"""

import shutil

from harness import CONTROL, need, noise, sh, verdict
from harness.cases import specs
from harness.folders import write

CI = "umask 022; setpriv --reuid 1000 --regid 1000 --clear-groups ./tidecast"

studio = specs.Studio()
shutil.copy(studio.program, "tidecast")
write("game-1", {"data.pak": noise(1, 300_000)})
sh("mkdir export; chown -R 1000:1000 export game-1")
sh(f"{CI} publish game-1 --name game-1 --export export; {CI} branch set live game-1 --export export")
studio.key = sh(f"{CI} refresh --export export 2>usual").strip()
sh("chgrp -R nogroup export/public" + ("" if CONTROL else "; chmod -R o-rwx export/public"))
specs.NGINX = specs.NGINX.replace("master_process off; user root;", "user nobody nogroup;")
studio.nginx()
need(studio.get("live", "before", "--timeout 5s")[0] == 0, "the first install failed")
has_told = sh(f"{CI} refresh --export export 2>&1 >/dev/null | wc -l") != sh("wc -l <usual")
code, words = studio.get("live", "after", "--timeout 5s")
found = sh("stat -c '%a %u:%g' export/public/names/live").strip()
verdict(code != 0 and not has_told, f"names/live is {found}, and get exited {code}: {words[-200:]}")
