"""Root makes an export in a folder that belongs to the web server's user, as much under /var/www does, and publishes
a held build.

Expected: that user can read neither the signing key nor the held build, as with 0.7, or the command says that it gave
them away. CONTROL=1 leaves the folder root's.
"""

from harness import CONTROL, noise, say, sh, verdict
from harness.cases.specs import Studio
from harness.folders import write

WEB = "setpriv --reuid 33 --regid 33 --clear-groups"

studio = Studio()
write("game-1", {"data.pak": noise(1, 300_000)})
sh("mkdir export" if CONTROL else "mkdir export; chown 33:33 export")
say(studio.do("publish game-1 --name game-1 --hold").text)
read = sh(f"{WEB} find export/private -type f -readable -size +0 2>/dev/null", check=False).split()
verdict(read, f"the web server's user can read {read}")
