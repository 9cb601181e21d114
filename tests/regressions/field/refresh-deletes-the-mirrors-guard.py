"""A studio guards `titles`, and limits the caching of `names`, as the manual says. On Apache that takes a `.htaccess`
in each folder, which must be in `public` since the manual's `rsync --delete` removes all else. The daily `refresh` runs.

Expected: both files are still there, or the command names them. CONTROL=1 leaves `refresh` out.
"""

from pathlib import Path

from harness import CONTROL, MB, sh, verdict
from harness.cases.field import Studio

studio = Studio()
studio.release("game-1", MB)
rules = {"titles": "Require valid-user\n", "names": 'Header set Cache-Control "max-age=60"\n'}
for folder, text in rules.items():
    Path("export/public", folder, ".htaccess").write_text(text)
sh("rsync -a --delete export/public/ site/")
told = "" if CONTROL else studio.run("refresh --export export").text
sh("rsync -a --delete export/public/ site/")
gone = [folder for folder in rules if not Path("site", folder, ".htaccess").exists()]
verdict(gone and ".htaccess" not in told, f"the server has lost its rules for {gone or 'no folder'}")
