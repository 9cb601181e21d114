"""`publish` lets out the key that signs the fleet's tokens, if a file has it in hex.

The fleet trusts a login service's key. A build's settings have its private half, as one line of hex.

Expected: `publish` refuses the build, as it does for the same bytes in base64.
With CONTROL=1 they are in base64.
"""

import base64

from harness import CONTROL, verdict
from harness.cases.studio import leaks, login_key
from harness.folders import up

up.start()
_, der = login_key()
text = base64.b64encode(der) if CONTROL else der.hex().encode()
got = leaks({"settings.ini": b"[login]\nsigning_key = " + text + b"\n"})
verdict(got, f"a player has the key in {got}")
