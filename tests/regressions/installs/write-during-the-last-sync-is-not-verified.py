"""Another program writes to the partial file while it is synced for the last time, which a busy disk draws out.

`get` does not call that file verified, and the same command then mends it.
"""

from pathlib import Path

from harness import MB, bug, fine, need, noise, wait_for
from harness.folders import end, get, start_get, up


def start_slowly(name):
    slow = ["strace", "-fyo", f"{name}.trace", "-e", "trace=fsync", "-e", "inject=fsync:delay_enter=1s"]
    Path(f"{name}.trace").touch()
    return start_get("pack", name, "--unicast-only", before=slow)


def syncs(name):
    return Path(f"{name}.trace").read_text().count(f"/{name}.partial>")


def body():
    title = noise("pack", MB)
    Path("source").write_bytes(title)
    up.admin("publish", "source", "--name", "pack", quiet=True)
    need(end(start_slowly("counted"))[0] == 0, "an undisturbed download failed")
    download = start_slowly("game")
    wait_for(lambda: syncs("game") >= syncs("counted"), 90, "the last sync")
    with Path("game.partial").open("r+b") as partial:
        partial.write(b"other")
    code, words = end(download)
    if code == 0 and Path("game").read_bytes() != title:
        bug(f"wrong bytes were called verified: {words}")
    code, words = get("pack", "game", "--unicast-only")
    if code != 0 or Path("game").read_bytes() != title:
        bug(f"the next run did not mend it: {words}")
    fine("the write was seen")


up.start()
body()
