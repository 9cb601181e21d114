"""A download that waits for a new token ends as revoked if it is given another identity's revoked one.

1. A player's token expires during a download, which then waits for another.
2. The launcher writes the token of another account, which is revoked. Ten seconds later it writes the player's new one.

A refused renewal should leave the download alone, so it should finish. With CONTROL=1 the other token is not written.
"""

import time

from harness import CONTROL, ended, until, verdict
from harness.consoles import Get
from harness.provider import Provider


def case(lab):
    lab.found(1)
    source = lab.title("game", 20e6)
    stranger = lab.token("stranger")
    lab.admin("revoke stranger")
    console = Get(
        lab, None, "game", options="--unicast-only --max-rate 8Mbit --wait", token=lab.token("player --valid-for 8s")
    )
    assert until(lambda: console.writes and time.time() - console.writes[-1] > 4, 40) and not console.ended, (
        console.last_line()
    )
    began = time.time()
    if not CONTROL:
        console.token_file.write_text(stranger)
    time.sleep(10)
    console.token_file.write_text(lab.token("player"))
    if ended(console.process, 60) == 0 and console.path.read_bytes() == source.read_bytes():
        return False, "The download finished."
    return (
        True,
        f"The download ended {(console.ended or time.time()) - began:.1f} s after the other token was written: {console.last_line()}",
    )


verdict(*case(Provider(slowest="10Mbit", fastest="50Mbit", threads=1)))
