"""`publish FOLDER` sends a part again that the edges have lost while it ran.

1. Publish a second build, and pause the command once it has gone on from its first part to its second.
2. Replace the edge's disk, and let the command go on.

Expected: it exits 0, and a player can install the build. With CONTROL=1 the disk is kept.
"""

import os
import shutil
import signal
from pathlib import Path

from harness import CONTROL, need, until, verdict
from harness.commands import last_line
from harness.lab import Lab


def pause_after_first_part(lab, name):
    def objects():
        return len({it[:64] for it in os.listdir("host-0/data/objects/v1")})

    Path("build/pack").write_bytes(os.urandom(10_000_000))
    before = objects()
    job = lab.spawn("publish", "--fleet", "fleet", "build", "--name", name, "--unchecked")
    need(until(lambda: objects() >= before + 2, 120, 0.002), "no second part came")
    job.send_signal(signal.SIGSTOP)
    return job


def case(lab):
    lab.init(1)
    lab.bring_up(0)
    Path("build").mkdir()
    Path("build/pack").write_bytes(os.urandom(10_000_000))
    lab.must("publish", "--fleet", "fleet", "build", "--name", "game-1", "--unchecked")
    for name in [f"game-{it}" for it in range(2, 7)]:
        job = pause_after_first_part(lab, name)
        if name not in [it["name"] for it in lab.status()["titles"]]:
            break
        job.send_signal(signal.SIGCONT)
        lab.finish(job)
    lab.stop()
    if not CONTROL:
        shutil.rmtree("host-0/data")
        os.mkdir("host-0/data")
    lab.start(0)
    need(lab.can_serve(60), "the edge does not serve")
    need(name not in [it["name"] for it in lab.status()["titles"]], "the command was paused too late")
    job.send_signal(signal.SIGCONT)
    if lab.finish(job).code:
        return True, "the publish failed"
    got = lab.run("get", "--fleet", "fleet", "--unicast-only", "--timeout", "60s", name, "-o", "game")
    need(not got.code or "good copy" in got.text, "the download failed for another reason")
    return bool(got.code), f"the publish exited 0, and a player gets: {last_line(got)}"


verdict(*case(Lab()))
