"""`publish` lets out the key that signs the fleet's tokens, if its PEM is quoted in a script or in XML.

The fleet trusts a login service's key. One build has its PEM as JavaScript's strings joined by `+`, one has it in
comments that start with `//`, and one has it in an attribute of XML.

Expected: `publish` refuses each build.
With CONTROL=1 the PEM is in C's strings, which have nothing between them.
"""

from harness import CONTROL, verdict
from harness.cases.studio import leaks, login_key
from harness.folders import up

up.start()
pem, _ = login_key()
strings = [b'    "' + line + b'\\n"' for line in pem.splitlines()]
files = {
    "login.js": b"const key =\n" + b" +\n".join(strings) + b";\n",
    "notes.cs": b"".join(b"// " + line + b"\n" for line in pem.splitlines()),
    "app.config": b'<add key="login" value="' + pem.replace(b"\n", b"&#xA;") + b'"/>\n',
}
got = leaks({"login.c": b"const char *key =\n" + b"\n".join(strings) + b";\n"} if CONTROL else files)
verdict(got, f"a player has the key in {got}")
