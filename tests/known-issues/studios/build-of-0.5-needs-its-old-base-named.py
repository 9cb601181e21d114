"""A build that 0.5 has withdrawn needs `--from` to come back, if an old base's branch has moved on since.

Version 0.5 publishes five builds while `kestrel-live` names the first. The patches back to that have the same bytes.
The branch moves, the last build is withdrawn, and the fleet is upgraded. With CONTROL=1 `--from` names the four bases.

Expected (studios.md): publishing the same folder again brings back a withdrawn build.
"""

import os
from pathlib import Path

from harness import CONTROL, PROGRAM, need, verdict, wait_for
from harness.commands import last_line
from harness.folders import small_game, up


def studio(*words):
    up.must(*words, "--fleet", "ci")


def case():
    up.program = os.environ["TIDECAST_0_5"]
    up.start()
    up.admin("certificate issue-studio kestrel --dir ci")
    versions = [f"1.{nth}" for nth in range(5)]
    for version in versions:
        studio("publish", small_game(version), "--name", f"kestrel-{version}")
        if version == "1.0":
            studio("branch", "set", "kestrel-live", "kestrel-1.0")
    studio("branch", "set", "kestrel-live", "kestrel-1.3")
    studio("withdraw", "kestrel-1.4")
    # The upgrade would keep any index that it still found.
    index = up.titles()["kestrel-1.4"]["object"]
    wait_for(lambda: not any(Path("fleet").rglob(f"{index}*")), 120, "the edge to free the index")
    up.stop()
    up.program = PROGRAM
    up.start()
    bases = [f"--from=kestrel-{it}" for it in reversed(versions[:-1])] if CONTROL else []
    done = up.run("publish", "1.4", "--name", "kestrel-1.4", *bases, "--fleet", "ci")
    need(done.code == 0 or "never changes its bytes" in done.text, last_line(done))
    return done.code != 0, last_line(done)


verdict(*case())
