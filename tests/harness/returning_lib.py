"""Builds, and a fleet of three whose edge 2 alone keeps the latest changes."""

import json
import time
from pathlib import Path

from moving_lib import need, until


def admin(lab, *words):
    return lab.must(*words, "--fleet", "fleet")


def publish_build(lab, name, *options):
    Path(name).mkdir(exist_ok=True)
    Path(name, "version").write_text(name)
    return lab.must("publish", "--fleet", "fleet", name, "--name", name, "--no-patches", *options, quiet=True)


def titles(lab):
    return {it["name"]: it for it in json.loads(lab.must("list", "--fleet", "fleet", "--json", quiet=True).out)}


def installs(lab, name):
    """The build that a player gets under a name, or None."""
    lab.downloads += 1
    folder = Path(f"game-of-{lab.downloads}")
    done = lab.run("get", "--fleet", "fleet", "--unicast-only", "--timeout", "8s", name, "-o", folder)
    return None if done.code else (folder / "version").read_text()


def date(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


RESTORED = "host-0", "host-1", "fleet.archive", "fleet"


def back_up(lab):
    lab.back_up(*RESTORED)


def restore_without_edge_2(lab):
    """The last lost change is a publish of `marker`, which shows when edge 2 has been heard."""
    lab.publish("marker")
    need(until(lambda: 2 in titles(lab)["marker"]["held_by"], 30), "edge 2 lacks the marker")
    time.sleep(1)
    lab.stop()
    lab.restore(*RESTORED)
    lab.start(0, 1)
    need(lab.can_serve(60), "the restored fleet does not serve")
    need("marker" not in titles(lab), "nothing was lost")


def bring_back_edge_2(lab):
    lab.start(2)
    need(until(lambda: "marker" in titles(lab), 60), "edge 2 brought nothing back")
    time.sleep(2)
