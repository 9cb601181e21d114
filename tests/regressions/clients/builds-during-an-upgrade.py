"""A fleet of 0.6 is upgraded one edge at a time, and at each step the commands of both versions publish a preload, put a
build off and withdraw it. A build's parts must follow it throughout. At the end, a preload that 0.6 published is withdrawn
after its base, and must come back from its folder.
"""

import json
import os
import signal
from pathlib import Path

from harness import PROGRAM, sh, verdict
from harness.provider import Provider

NEW, OLD, PACK = PROGRAM, os.environ["TIDECAST_0_6"], os.urandom(200_000)
faults: list[str] = []


def run(program: str, command: str) -> str:
    return sh(f"{program} {command} --fleet fleet")


def publish(program: str, build: str, options: str) -> None:
    Path(build).mkdir(exist_ok=True)
    Path(build, "pack").write_bytes(build.encode() + PACK)
    run(program, f"publish {build} --name {build} {options}")


def expect(build: str, field: str, count: int) -> None:
    titles = [it for it in json.loads(run(NEW, "list --json")) if it["name"].split("/")[0] == build]
    if sum(bool(it[field]) for it in titles) != count:
        faults.append(f"{count} titles should have {field}: {titles}")


def installs(branch: str, build: str) -> bool:
    sh(f"{NEW} get {branch} -o {branch} --fleet fleet --unicast-only --timeout 20s", check=False)
    return Path(branch, "pack").exists() and Path(branch, "pack").read_bytes() == build.encode() + PACK


def season(program: str, game: str) -> None:
    os.environ["TIDECAST_PRODUCT"] = game
    publish(program, f"{game}-1", "")
    publish(program, f"{game}-2", "--preload")
    expect(f"{game}-2", "release_at", 1)
    run(program, f"reschedule {game}-1 --release-in 1d")
    expect(f"{game}-1", "release_at", 3)
    run(program, f"withdraw {game}-1")
    expect(f"{game}-1", "withdrawn", 3)
    run(program, f"branch set {game}-live {game}-2")
    if not installs(f"{game}-live", f"{game}-2"):
        faults.append(f"{game}-2 does not install")


lab = Provider()
lab.program = OLD
lab.found(3)
lab.program = NEW
for edge, step in enumerate("abcd"):
    season(OLD, f"old-{step}")
    season(NEW, f"new-{step}")
    if edge in lab.edges:
        lab.stop(edge, how=signal.SIGTERM)
        lab.start(edge)
        lab.admin("status --wait 1m")
run(NEW, "withdraw old-a-2")
os.environ["TIDECAST_PRODUCT"] = "old-a"
sh(f"rm -r old-a-live*; {NEW} publish old-a-2 --name old-a-2 --preload --fleet fleet", check=False)
if not installs("old-a-live", "old-a-2"):
    faults.append("the preload of 0.6 does not come back")
verdict(bool(faults), f"faults: {faults}")
