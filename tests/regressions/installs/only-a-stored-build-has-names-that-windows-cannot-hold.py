"""A new build can't have a name that Windows can't hold. One that 0.6 published with such names still installs,
is patched from, and can be published again.
"""

import os

from harness import MB, PROGRAM, SetUpFailed, bug, fine, need, noise
from harness.folders import differences, get, install, publish, up


def body():
    up.start()
    plain = {"game.bin": noise(1, MB)}
    odd = {**plain, "aux.c": b"a device", "what?/..\\outside.txt": b"a path"}
    up.program = os.environ["TIDECAST_0_6"]
    publish("kestrel-1.0", odd)
    install("kestrel-1.0", "of-0.6", odd)
    up.program = PROGRAM
    up.admin("withdraw", "kestrel-1.0")
    publish("kestrel-1.0", odd)
    install("kestrel-1.0", "game", odd)

    publish("kestrel-1.1", plain, "--from", "kestrel-1.0")
    for folder in "game", "of-0.6":
        code, words = get("kestrel-1.1", folder)
        if code != 0 or differences(folder, plain) or os.path.exists(f"{folder}/aux.c"):
            bug(f"{folder} was not updated: {words}")
    try:
        publish("kestrel-1.2", odd)
    except SetUpFailed as failure:
        need("Windows takes AUX for a device" in failure.args[0], failure.args[0])
        fine("only the new build was refused")
    bug("a new build has those names")


body()
