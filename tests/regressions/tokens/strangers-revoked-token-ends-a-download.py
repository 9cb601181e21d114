#!/usr/bin/env python3
"""A download that waits for a new token ends as revoked if it is given another identity's revoked one.

1. A player's token expires during a download, which then waits for another.
2. The launcher writes the token of another account, which is revoked. Ten seconds later it writes the player's new one.

A refused renewal should leave the download alone, so it should finish. With CONTROL=1 the other token is not written.
"""

import time
from pathlib import Path

from known_lib import CONTROL, ended, run, until


def case(fleet):
    fleet.found(1)
    fleet.title("game", 20e6)
    stranger = fleet.must("token stranger")
    fleet.must("revoke stranger")
    console = fleet.get(
        "game", options="--unicast-only --max-rate 8Mbit --wait", token=fleet.must("token player --valid-for 8s")
    )
    assert until(lambda: console.writes and time.time() - console.writes[-1] > 4, 40) and console.runs(), (
        console.last_line()
    )
    began = time.time()
    if not CONTROL:
        Path(f"{console.out}.token").write_text(stranger)
    time.sleep(10)
    Path(f"{console.out}.token").write_text(fleet.must("token player"))
    if ended(console.process, 60) == 0 and console.out.read_bytes() == Path("game").read_bytes():
        return False, "The download finished."
    return (
        True,
        f"The download ended {(console.ended or time.time()) - began:.1f} s after the other token was written: {console.last_line()}",
    )


run(case)
