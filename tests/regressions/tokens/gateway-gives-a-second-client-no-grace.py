"""A gateway cuts a download that has begun when its token expires, though the token's key has a grace.

Two clients fetch one title, and both tokens expire meanwhile, as when the login service is down. Only the client
that came first has the grace. With CONTROL=1 the player is the only client.
"""

import subprocess as sp
import time

from harness import CONTROL, inside, verdict
from harness.bridge import host
from harness.consoles import start_gateway
from harness.logins import login_service
from harness.provider import Provider


def case(lab):
    lab.found(1)
    lab.title("game", 60e6)
    sign = login_service(lab, "--platform red --grace 1d")
    start_gateway(lab, host("home", 200), "--store store --max-rate 4Mbit")

    def start(name, token):
        words = ["curl", "-sf", "-o", name, "-H", f"Authorization: Bearer {token}", "http://127.0.0.1:4480/game"]
        return sp.Popen(inside("home") + words)

    if not CONTROL:
        start("first", sign("other", 15))
        time.sleep(3)
    player, began = start("second", sign("player", 15)), time.time()
    time.sleep(12)
    assert player.poll() is None, "the player's download did not begin"
    try:
        code = player.wait(63)
    except sp.TimeoutExpired:
        code = 0
    if code:
        return True, f"The download was cut {time.time() - began - 15:.0f} s into a grace of a day (curl gave {code})."
    return False, "The download went on for a minute after its token's expiry."


verdict(*case(Provider(slowest="10Mbit", fastest="50Mbit", threads=1)))
