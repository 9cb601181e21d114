#!/usr/bin/env python3
"""A build that was published --from another to edges of 0.5 can be published again once it is withdrawn.

The studio has the program under test, and the fleet is not upgraded yet. With CONTROL=1 there is no --from.
"""

import os
import signal

import folders_lib
from folders_lib import CONTROL, MB, Verdict, admin, bug, fine, install, main, need, noise, publish


def body():
    os.killpg(folders_lib.UP.pid, signal.SIGTERM)
    folders_lib.UP.wait()
    os.makedirs("earlier/spool")
    os.chdir("earlier")
    program, folders_lib.T = folders_lib.T, os.environ["TIDECAST_0_5"]
    folders_lib.restart_fleet()
    folders_lib.T = program

    build = {"game.bin": noise(1, MB), "more.pak": noise(2, MB)}
    options = [] if CONTROL else ["--from", "kestrel-1.0"]
    publish("kestrel-1.0", {"game.bin": noise(1, MB)})
    publish("kestrel-1.1", build, *options)
    admin("withdraw", "kestrel-1.1")
    try:
        publish("kestrel-1.1", build, *options)
    except Verdict as failure:
        need("never changes its bytes" in failure.args[1], failure.args[1])
        bug(f"the same command was refused: {failure.args[1][-150:]}")
    install("kestrel-1.1", "game", build)
    fine("the build came back")


main(body)
