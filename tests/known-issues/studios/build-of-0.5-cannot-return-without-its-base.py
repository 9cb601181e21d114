"""A build that 0.5 has withdrawn can't be published again while the build that it was patched from is gone too.

Version 0.5 publishes two builds and withdraws both. The fleet is upgraded, and the second is published again.
With CONTROL=1 the first is published again before it.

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
    versions = ["1.0", "1.1"]
    for version in versions:
        studio("publish", small_game(version), "--name", f"kestrel-{version}")
    for version in versions:
        studio("withdraw", f"kestrel-{version}")
    # The upgrade would keep any index that it still found.
    wait_for(lambda: not any(it.is_file() for it in Path("fleet").rglob("data")), 120, "the edge to free the builds")
    up.stop()
    up.program = PROGRAM
    up.start()
    if CONTROL:
        studio("publish", "1.0", "--name", "kestrel-1.0")
    done = up.run("publish", "1.1", "--name", "kestrel-1.1", "--fleet", "ci")
    need(done.code == 0 or "never changes its bytes" in done.text, last_line(done))
    return done.code != 0, last_line(done)


verdict(*case())
