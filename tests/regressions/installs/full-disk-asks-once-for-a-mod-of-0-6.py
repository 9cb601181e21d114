"""A pack that 0.6 installed has a mod, and the disk is full. No patch leads to or from its build.

An update asks for room only once, and `put-back` then names the build that the mod needs.
"""

import os
import re
from pathlib import Path

from harness import MB, PROGRAM, bug, fine, noise, sh
from harness.disks import leave, mount_ext4
from harness.folders import get, install, publish, up


def body():
    old = {"main.pak": noise("pack", 70 * MB)}
    publish("kestrel-1.0", old)
    publish("kestrel-1.1", {"main.pak": b"1.1" + old["main.pak"][3:]}, "--no-patches")
    mount_ext4()
    up.program = os.environ["TIDECAST_0_6"]
    install("kestrel-1.0", "disk/game", old, "--unicast-only")
    up.program = PROGRAM
    with Path("disk/game/main.pak").open("r+b") as pack:
        pack.seek(10 * MB)
        pack.write(noise("mod", 20 * MB))
    sh("sync -f disk")
    leave(2 * MB, "disk")
    lacking = re.search(r"(\d+) more bytes", get("kestrel-1.1", "disk/game", "--unicast-only")[1])
    os.truncate("disk/other", os.path.getsize("disk/other") - int(lacking[1]) - MB)
    sh("sync -f disk")
    code, words = get("kestrel-1.1", "disk/game", "--unicast-only")
    if code != 0:
        bug(f"the room that it had asked for was not enough: {words}")
    words = up.run("put-back disk/game main.pak.yours-1.pieces").text
    if '"kestrel-1.0"' not in words:
        bug(f"the build was not named: {words}")
    fine("it asked once, and named the build")


up.start()
body()
