"""On exFAT through FUSE, a long file gets its name by a copy, since a rename could replace a save.

Expected: the update asks for the copy's room before any change, and a copy that is killed or cancelled leaves
nothing behind.
"""

import os
import re
from pathlib import Path

from harness import MB, bug, fine, need, noise
from harness.disks import card
from harness.folders import differences, get, install, publish, up

GAME = "card/game"


def leave_free(room):
    Path("card/filler").touch()
    found = os.statvfs("card")
    os.truncate("card/filler", os.path.getsize("card/filler") + found.f_bavail * found.f_frsize - room)


def check(name, tree):
    code, words = get(name, GAME)
    if code != 0 or differences(GAME, tree) or sorted(os.listdir(GAME)) != sorted([*tree, ".tidecast"]):
        bug(f"{name} gave {code}, and left {os.listdir(GAME)}: {words}")
    if (left := os.listdir(f"{GAME}/.tidecast")) != ["installed"]:
        bug(f"{name} left {left} in its work folder")


def body():
    one = {"game.bin": noise("program", MB), "main.pak": noise("pack", 70 * MB)}
    two = {**one, "main.pak": b"1.1" + one["main.pak"]}
    publish("kestrel-1.0", one)
    publish("kestrel-1.1", two)
    install("kestrel-1.0", GAME, one)

    leave_free(100 * MB)
    code, words = get("kestrel-1.1", GAME)
    lacking = re.search(r"(\d+) more bytes", words)
    if code == 0 or not lacking or differences(GAME, one) or Path(GAME, ".tidecast/journal").exists():
        bug(f"with no room for the copy, it was not refused before any change: {words}")
    leave_free(101 * MB + int(lacking[1]))
    check("kestrel-1.1", two)

    os.remove("card/filler")
    pack = Path(GAME, "main.pak").resolve()
    for signal, name, tree in ("KILL", "kestrel-1.0", one), ("INT", "kestrel-1.1", two):
        # Each write is slow, so that the signal is heeded long before the last.
        inject = f"inject=pwrite64:signal={signal}:when=2", "inject=fsync:delay_exit=1s"
        tracer = ["strace", "-fo", "trace", "-P", pack, "-e", inject[0], "-e", inject[1]]
        code, words = get(name, GAME, before=tracer)
        need(code != 0 and "pwrite64" in Path("trace").read_text(), f"the copy was not cut short: {words}")
        if signal == "INT" and pack.exists():
            bug(f"the cancelled copy has left {pack.stat().st_size} bytes")
        check(name, tree)
    fine("the pack was copied")


up.start()
with card("32K", 300 * MB):
    body()
