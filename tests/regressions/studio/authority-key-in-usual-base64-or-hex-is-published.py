"""`publish` lets out the fleet's authority key in base64 or hex, as usual tools write those.

Each build has the key in one form: base64 in lines of 60, as Ruby writes it; hex in lines of 60, as `xxd -p` does;
base64 straight after a field's name in a pack; and base64 of its gzip.

Expected: `publish` refuses each build.
With CONTROL=1 the key is in base64 in lines of 76.
"""

import base64
import gzip
from pathlib import Path

from harness import CONTROL, verdict
from harness.cases.studio import leaks
from harness.folders import up


def in_lines(text, width):
    return b"".join(text[at : at + width] + b"\n" for at in range(0, len(text), width))


up.start()
pem = Path("fleet/authority.key").read_bytes()
der = base64.b64decode(b"".join(pem.splitlines()[1:-1]))
files = {
    "ruby.txt": in_lines(base64.b64encode(pem), 60),
    "xxd.txt": in_lines(der.hex().encode(), 60),
    "strings.pak": b"\0\0\0\3key" + base64.b64encode(der) + b"\0",
    "secret.yaml": b"key: " + base64.b64encode(gzip.compress(pem)) + b"\n",
}
got = leaks({"mime.txt": in_lines(base64.b64encode(pem), 76)} if CONTROL else files)
verdict(got, f"a player has the key in {got}")
