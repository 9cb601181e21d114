#!/usr/bin/env python3
"""At a gateway, an expired token starts a new download, if it has finished one of that title before.

1. A client gets a whole title with a token whose key has a grace. The store is then cleared.
2. It asks again 28 s after its token has expired, which is past the lockout.

"An expired token starts no new download", so it should get 403. With CONTROL=1 another token makes the first download.
"""

import time

from grace_lib import trust
from known_lib import CONTROL, run, sh, until


def case(fleet):
    fleet.found(1)
    fleet.title("game", 2e6)
    sign, ask = trust(fleet), fleet.gateway(199, "--store store")
    token, expiry = sign("player", 15), time.time() + 15
    assert ask("game", sign("other", 15) if CONTROL else token) == 200, "the first download failed"
    assert until(lambda: sh("find store -name object"), 10), "the first download did not end"
    sh("rm -r store/*/")
    time.sleep(expiry + 28 - time.time())
    code = ask("game", token)
    return code == 200, f"28 s after its expiry, with an empty store, the token got {code}."


run(case)
