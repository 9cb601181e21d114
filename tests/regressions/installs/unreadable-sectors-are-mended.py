"""An unreadable sector in a long pack, in a folder's record or at the end of a file stops no update."""

import shutil
from pathlib import Path

from harness import MB, bug, fine, noise
from harness.disks import FOR_GOOD, UNTIL_WRITTEN, spoil, worn_disk
from harness.folders import differences, get, install, publish, up


def body():
    pack = noise("pack", 65 * MB + 1234)
    old = {"game.bin": noise("old", MB), "main.pak": pack}
    new = {"game.bin": noise("new", MB), "main.pak": b"x" * 100 + pack[100:]}
    publish("kestrel-1.0", old)
    publish("kestrel-1.1", new)
    with worn_disk():
        install("kestrel-1.0", "disk/game", old, "--unicast-only")
        # A quick update reads only the first piece, which it replaces.
        for name, build, path, offset, kind, options in [
            ("kestrel-1.1", new, "game/main.pak", -1, UNTIL_WRITTEN, ["--full-check"]),
            ("kestrel-1.0", old, "game/.tidecast/installed", 0, UNTIL_WRITTEN, []),
            ("kestrel-1.1", new, "game/main.pak", 5 * MB, FOR_GOOD, ["--full-check"]),
            ("kestrel-1.0", old, "game/main.pak", 0, FOR_GOOD, []),
        ]:
            spoil(f"disk/{path}", offset, kind)
            code, words = get(name, "disk/game", "--unicast-only", *options)
            if path.endswith("main.pak"):
                # What could be read of that piece may have been a mod.
                kept = Path("disk/game/main.pak.yours-1.pieces")
                if not kept.exists() or kept.stat().st_size > 2 * MB:
                    bug(f"with byte {offset} of {path} unreadable, its piece alone was not kept: {words}")
                kept.unlink()
            if code != 0 or differences("disk/game", build) or len(list(Path("disk/game").iterdir())) != 3:
                bug(f"with byte {offset} of {path} unreadable: {words}")
        shutil.rmtree("disk/game")
        Path("sectors").open("r+b").write(bytes(Path("sectors").stat().st_size))

        title = pack[: 5 * MB + 99]
        Path("source").write_bytes(title)
        up.admin("publish", "source", "--name", "pack")
        for length in len(title), 4 * MB + 99, 6 * MB:
            Path("disk/pack").write_bytes(pack[:length])
            spoil("disk/pack", min(length, len(title)) - 1)
            code, words = get("pack", "disk/pack", "--unicast-only", "--in-place")
            if code != 0 or differences("disk", {"pack": title}):
                bug(f"a file of {length} bytes was not mended in place: {words}")
    fine("each was mended")


up.start()
body()
