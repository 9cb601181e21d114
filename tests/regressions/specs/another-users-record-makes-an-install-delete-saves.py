"""A player's folder `games/kestrel` has saves and no record yet. Everyone may make files in `games`, as in /var/tmp.

Another user, who can read the saves but not change them, leaves a record that lists them at `games/kestrel.tidecast`.
The player's install should leave the saves alone. CONTROL=1 leaves that record out.
"""

import shutil
from pathlib import Path

from harness import CONTROL, need, noise, say, sh, verdict
from harness.cases.specs import URL, Studio
from harness.folders import differences, write

PLAYER, OTHER = (f"setpriv --reuid {user} --regid {user} --clear-groups" for user in [1000, 1001])
SAVES = {"saves/slot-1": noise("save", 9000), "mods/ship.pak": noise("mod", 50_000)}

studio = Studio()
write("game-1", {"data.pak": noise(1, 300_000)})
studio.release("game-1")
studio.nginx(rules="location /other/ { alias other/export/public/; }")
shutil.copy(studio.program, "tidecast")
sh("mkdir -m 1777 games; mkdir other; chown 1001:1001 other")
write("games/kestrel", SAVES)
sh("chown -R 1000:1000 games/kestrel")
need(not sh(f"{OTHER} rm games/kestrel/saves/slot-1 && echo gone", check=False), "the other user can delete a save")

if not CONTROL:
    sh(f"{OTHER} cp -r games/kestrel other/copy")
    build = sh(f"{OTHER} ./tidecast publish other/copy --name copy --export other/export").split()[0]
    sh(f"{OTHER} ./tidecast get copy -o other/installed --mirror {URL}/other --expect-hash {build}")
    sh(f"{OTHER} cp other/installed/.tidecast/installed games/kestrel.tidecast")

say(sh(f"{PLAYER} ./tidecast get live -o games/kestrel --mirror {URL} --mirror-key {studio.key} 2>&1", check=False))
held = [path.read_bytes() for path in Path("games/kestrel").rglob("*") if path.is_file()]
lost = [name for name in differences("games/kestrel", SAVES) if SAVES[name] not in held]
verdict(lost, f"these files of the player's are gone, with no copy: {lost}")
