"""A build that was published --from another to edges of 0.5 can be published again once it is withdrawn.

The studio had 0.6 then, and everything has been upgraded since. With CONTROL=1 there is no --from.
"""

import os

from harness import CONTROL, MB, PROGRAM, SetUpFailed, bug, fine, need, noise
from harness.folders import install, publish, up


def body():
    up.program = os.environ["TIDECAST_0_5"]
    up.start()
    up.program = os.environ["TIDECAST_0_6"]
    build = {"game.bin": noise(1, MB), "more.pak": noise(2, MB)}
    options = [] if CONTROL else ["--from", "kestrel-1.0"]
    publish("kestrel-1.0", {"game.bin": noise(1, MB)})
    publish("kestrel-1.1", build, *options)
    up.admin("withdraw", "kestrel-1.1")
    up.stop()
    up.program = PROGRAM
    up.start()
    try:
        publish("kestrel-1.1", build, *options)
    except SetUpFailed as failure:
        need("never changes its bytes" in failure.args[0], failure.args[0])
        bug(f"the same command was refused: {failure.args[0][-150:]}")
    install("kestrel-1.1", "game", build)
    fine("the build came back")


body()
