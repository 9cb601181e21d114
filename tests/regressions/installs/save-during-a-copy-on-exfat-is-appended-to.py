"""On an exFAT that is mounted through FUSE, a game saves under a name that an update is filling.

Expected: the folder has the save as it was written. Another user than the mount's, who gets no lease, fills no name.
"""

from pathlib import Path

from harness import bug, fine, need, sh, until
from harness.disks import card
from harness.folders import differences, end, install, start_get, up, write

PLAYER = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
SAVE = b"level 57"
OLD = {"game.bin": b"1"}


def update_beside_a_save(user):
    """Returns whether a copy was begun, and how the update ended."""
    slot, trace = Path("card/game/slot").absolute(), Path("trace")
    # The first write under that name is held up, after the update has seen that the file is empty.
    delay = ["-P", str(slot), "-e", "trace=pwrite64", "-e", "inject=pwrite64:delay_enter=3s:when=1"]
    update = start_get("kestrel-1.1", "card/game", "--unicast-only", before=["strace", "-fo", trace, *delay, *user])

    def is_copying():
        return trace.exists() and "pwrite64" in trace.read_text()

    need(until(lambda: is_copying() or update.poll() is not None, 60), "the update neither copied nor ended")
    slot.write_bytes(SAVE)
    code, words = end(update)
    found = [it.read_bytes() for it in slot.parent.glob("slot*")]
    if SAVE not in found:
        bug(f"the files are {found}, with exit {code}: {words}")
    return is_copying(), code, words


up.start()
for name, tree in ("kestrel-1.0", OLD), ("kestrel-1.1", {**OLD, "slot": b"empty"}):
    # That player can set no mode there, so the builds have the card's own.
    write(name, tree)
    sh(f"chmod -R 777 {name}")
    up.admin("publish", name, "--name", name, quiet=True)
with card():
    install("kestrel-1.0", "card/game", OLD, "--unicast-only")
    sh("chmod -R a+rwX .")
    has_copied, code, words = update_beside_a_save(PLAYER)
    if has_copied or code == 0 or "mounted it" not in words or differences("card/game", {**OLD, "slot": SAVE}):
        bug(f"another user's update was not refused before any change: {words}")
    Path("card/game/slot").unlink()
    has_copied, code, words = update_beside_a_save([])
    need(has_copied, f"the mount's own user began no copy: {words}")
fine("the save is as it was written")
