"""`publish` lets out the key that signs the fleet's tokens if a dash or an underscore touches its lines. 0.7 refused it.

One build has a diff that removes a file with the key and its certificate. Another has them commented out with `--`, and
a third has the key on one line, with `_` for each line break.

Expected: `publish` refuses each build.
With CONTROL=1 the marks are `#` and `|`.
"""

from harness import CONTROL, sh, verdict
from harness.cases.studio import leaks, login_key
from harness.folders import up

up.start()
key = login_key()[0].decode()
lines = (key + sh("openssl req -x509 -key login.pem -subj /CN=login")).splitlines(keepends=True)
dash, joint = "#|" if CONTROL else "-_"
files = {
    "cleanup.patch": "--- a/login.pem\n+++ /dev/null\n@@ -1,15 +0,0 @@\n" + "".join(dash + it for it in lines),
    "login.lua": "".join(2 * dash + it for it in lines),
    "login.env": "KEY=" + key.replace("\n", joint),
}
got = leaks({name: text.encode() for name, text in files.items()})
verdict(got, f"a player has the key in {got}")
