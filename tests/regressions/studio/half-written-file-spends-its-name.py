"""`publish FILE` lists half of a file that a program has open for writing, and exits 0.

Just after `publish` has begun to read the file, a copy starts to replace it, as `unzip -o` or `tar -x` does, and stalls
halfway with the file open.

Expected: `publish` refuses the file, or lists one of its two whole versions.
With CONTROL=1 the copy starts and stalls before the command does.
"""

import gzip
from pathlib import Path

from harness import CONTROL, MB, noise, verdict
from harness.cases.studio import wait_until_read
from harness.commands import last_line
from harness.folders import get, up

up.start()
# Like most large downloads, it is compressed.
old = gzip.compress(noise("old", 8 * MB).hex().encode(), 1) * 8
new = noise("new", 20 * MB)
Path("patch.bin").write_bytes(old)


def begin_copy():
    Path("patch.bin").unlink()
    writer = open("patch.bin", "wb", buffering=0)
    writer.write(new[: 10 * MB])
    return writer


if CONTROL:
    writer = begin_copy()
job = up.spawn("publish --fleet fleet patch.bin --name patch-1")
if not CONTROL:
    wait_until_read(job, 3 * MB)
    writer = begin_copy()
done = up.finish(job)
writer.write(new[10 * MB :])
writer.close()
if "patch-1" not in up.titles():
    verdict(False, f"nothing was listed: {last_line(done)}")
get("patch-1", "copy")
got = Path("copy").read_bytes()
again = up.run("publish --fleet fleet patch.bin --name patch-1")
verdict(
    got not in (old, new),
    f"publish exited {done.code}, players get {len(got)} bytes of {len(new)}, and a second publish says: {last_line(again)}",
)
