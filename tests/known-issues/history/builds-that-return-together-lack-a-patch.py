"""Two builds that are published again at the same time don't get back the patches between them.

1. Publish two builds, and withdraw both.
2. Publish the second again, and pause that once it has seen that the first is down.
3. Publish the first again, and let the second go on.

Expected: every title is up. With CONTROL=1 the second command ends before the first begins.
"""

import os
import signal
from pathlib import Path

from harness import CONTROL, need, until, verdict
from harness.lab import Lab


def publish(build):
    return "publish", "--fleet", "fleet", build, "--name", build, "--spool", f"spool-{build}", "--unchecked"


def case(lab):
    def withdrawn():
        return [title["withdrawn"] for title in lab.status()["titles"]]

    lab.init(1)
    lab.bring_up(0)
    pack = os.urandom(10_000_000)
    for build in "game-1", "game-2":
        Path(build).mkdir()
        Path(f"spool-{build}").mkdir()
        Path(build, "pack").write_bytes(build.encode() + pack)
        lab.must(*publish(build))
    lab.must("withdraw", "--fleet", "fleet", "game-1")
    for _ in range(5):
        lab.must("withdraw", "--fleet", "fleet", "game-2")
        job = lab.spawn(*publish("game-2"))
        need(until(lambda: any(files for *_, files in os.walk("spool-game-2")), 120, 0.002), "it packs nothing")
        job.send_signal(signal.SIGSTOP)
        if is_in_time := all(withdrawn()):
            break
        job.send_signal(signal.SIGCONT)
        lab.finish(job)
    need(is_in_time, "the command was paused too late")
    if not CONTROL:
        lab.must(*publish("game-1"))
    job.send_signal(signal.SIGCONT)
    need(lab.finish(job).code == 0, "the second build did not return")
    if CONTROL:
        lab.must(*publish("game-1"))
    builds = [title for title in lab.status()["titles"] if title["name"] in ("game-1", "game-2")]
    need([title["withdrawn"] for title in builds] == [False, False], "a build is not up")
    return any(withdrawn()), f"{sum(withdrawn())} of {len(withdrawn())} titles are withdrawn"


verdict(*case(Lab()))
