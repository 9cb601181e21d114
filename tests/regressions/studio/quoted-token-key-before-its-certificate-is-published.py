"""`publish` lets out the key that signs the fleet's tokens, if it is quoted in a program and its certificate follows it.

Expected: `publish` refuses each build, as the manual says of PEM that is "wrapped or quoted as in a program".
With CONTROL=1 no certificate follows.
"""

from harness import CONTROL, sh, verdict
from harness.cases.studio import leaks, login_key
from harness.folders import up

up.start()
key = login_key()[0].decode()
lines = (key + ("" if CONTROL else sh("openssl req -x509 -key login.pem -subj /CN=login"))).splitlines()
forms = {"Login.cs": 'pem.Append("{}\\n");', "login.js": "//{}", "setup.sh": "echo {} >> login.pem", "add.patch": "+{}"}
got = leaks({name: "".join(form.format(it) + "\n" for it in lines).encode() for name, form in forms.items()})
verdict(got, f"a player has the key in {got}")
