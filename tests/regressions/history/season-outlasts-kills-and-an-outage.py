"""Builds, branches and a preload stay as the studio left them through kills and an outage of the archive.

Each edge is killed once while the archive is down, so each in turn must work out from the
history alone what a player with a token for the live branch may have.
"""

from pathlib import Path

from harness import need, until, verdict
from harness.lab import Lab
from harness.outages import init_with_small_archive, leave_room


class Wrong(Exception):
    """A player got something other than what was expected."""


def play(lab):
    def get(name, folder, *options):
        return lab.run("get", name, "-o", folder, *player, *options, "--timeout", "60s").code == 0

    def expect(when, build, *refused):
        got = Path("game/version").read_text() if get("live", "game") else None
        if got != build:
            raise Wrong(f"{when}, live gives {got} and not {build}")
        for name in refused:
            if get(name, f"leak-{name}"):
                raise Wrong(f"{when}, the player can install {name}")

    def restart(edge):
        lab.stop(edge)
        lab.start(edge)
        need(until(lambda: all(is_up(it) for it in lab.status()["edges"]), 90), f"edge {edge} did not return")

    def is_up(edge):
        return edge.get("report") and edge["report"]["fleet"]["is_settled"] and edge["report"]["fleet"]["votes"]

    init_with_small_archive(lab, 3)
    lab.bring_up(0, 1, 2)
    Path("token").write_text(lab.admin("token", "--title", "live", "player").out)
    player = "--profile", "fleet/console.toml", "--token-file", "token", "--unicast-only"
    for build in "game-1", "game-2":
        lab.publish_build(build, "--hold")
        lab.admin("branch", "set", "live", build)
    lab.publish_build("game-3", "--preload")
    lab.admin("branch", "set", "beta", "game-3")
    lab.admin("branch", "set", "live", "game-3", "--release-in", "1d")
    lab.admin("withdraw", "game-1")
    expect("at first", "game-2", "game-3")
    need(get("live", "game", "--preload"), "the preload failed")
    need(lab.is_ready(seconds=60), "some edge lacks a title")

    leave_room(0)
    lab.unconfirmed("branch", "set", "live", "game-3")
    lab.unconfirmed("publish", "game-1", "--name", "game-1", "--no-patches")
    lab.unconfirmed("branch", "set", "live", "game-1")
    for edge in range(3):
        restart(edge)
        expect(f"in the outage, after edge {edge} was killed", "game-2", "game-3")

    leave_room(5000)
    need(until(lambda: lab.run("branch", "set", "live", "game-1", "--fleet", "fleet").code == 0, 90), "no archive")
    expect("after the outage", "game-1", "game-2", "game-3")
    lab.admin("branch", "set", "live", "game-3")
    lab.stop()
    lab.start(0, 1, 2)
    need(lab.is_ready(seconds=90), "the fleet did not start again")
    expect("after the launch and a power cut", "game-3", "game-2")


def case(lab):
    try:
        play(lab)
    except Wrong as wrong:
        return True, str(wrong)
    return False, "the player always got the right build"


verdict(*case(Lab()))
