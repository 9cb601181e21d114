"""At a gateway, an expired token starts a new download, if it has finished one of that title before.

1. A client gets a whole title with a token whose key has a grace. The store is then cleared.
2. It asks again 28 s after its token has expired, which is past the lockout.

"An expired token starts no new download", so it should get 403. With CONTROL=1 another token makes the first download.
"""

import time

from harness import CONTROL, sh, until, verdict
from harness.bridge import host
from harness.consoles import Fetch, start_gateway
from harness.logins import login_service
from harness.provider import Provider


def case(lab):
    lab.found(1)
    source = lab.title("game", 2e6)
    sign = login_service(lab, "--platform red --grace 1d")
    start_gateway(lab, host("home", 200), "--store store")
    token, expiry = sign("player", 15), time.time() + 15
    first = Fetch("home", "game", sign("other", 15) if CONTROL else token)
    assert first.wait(15).has_all_of(source), "the first download failed"
    assert until(lambda: sh("find store -name object"), 10), "the first download did not end"
    sh("rm -r store/*/")
    time.sleep(expiry + 28 - time.time())
    code = Fetch("home", "game", token).wait(15).status
    return code == 200, f"28 s after its expiry, with an empty store, the token got {code}."


verdict(*case(Provider(slowest="10Mbit", fastest="50Mbit", threads=1)))
