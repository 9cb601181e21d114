"""On an exFAT that root has mounted through FUSE, a game saves under a name that a player's update is filling.

Expected: the folder has the save as it was written. With CONTROL=1 the game saves before the update.
"""

from pathlib import Path

from harness import CONTROL, need, sh, until, verdict
from harness.disks import card
from harness.folders import end, install, start_get, up, write

PLAYER = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
SAVE = b"level 57"

up.start()
OLD = {"game.bin": b"1"}
for name, tree in ("kestrel-1.0", OLD), ("kestrel-1.1", {**OLD, "slot": b"empty"}):
    # That player can set no mode there, so the builds have the card's own.
    write(name, tree)
    sh(f"chmod -R 777 {name}")
    up.admin("publish", name, "--name", name, quiet=True)
with card():
    install("kestrel-1.0", "card/game", OLD, "--unicast-only")
    sh("chmod -R a+rwX .")
    slot = Path("card/game/slot").absolute()
    if CONTROL:
        slot.write_bytes(SAVE)
    # The first write under that name is held up, after the update has seen that the file is empty.
    delay = ["-P", str(slot), "-e", "trace=pwrite64", "-e", "inject=pwrite64:delay_enter=5s:when=1"]
    update = start_get("kestrel-1.1", "card/game", "--unicast-only", before=["strace", "-fo", "trace", *delay, *PLAYER])
    if not CONTROL:
        trace = Path("trace")
        need(until(lambda: trace.exists() and "pwrite64" in trace.read_text(), 60), "no copy was begun")
        slot.write_bytes(SAVE)
    code, words = end(update)
    found = [it.read_bytes() for it in slot.parent.glob("slot*")]
    need(any(it.startswith(SAVE) for it in found), f"the save is gone, with exit {code}: {words}")
verdict(SAVE not in found, f"the files are {found}")
