"""`get` aborts in an update of 100,000 small files, under a limit that the manual calls enough.

The manual gives 144 MiB for `get`, and about 1 kB for each file that changes, which is 240 MiB here.

1. Install a game of 100,000 small files. Publish a version in which all of them change.
2. Update under `ulimit -v` of 256 MiB.

Expected: it updates (G11), or at worst ends with an error and the old build whole. It does not abort (D12).
With CONTROL=1 only a tenth of the files change.
"""

from pathlib import Path

from harness import CONTROL, bug, fine
from harness.cases.installs import get, must_get, publish, start
from harness.folders import differences, write


def files(version, count):
    return {f"assets/region-{n % 300}/object-{n}.json": b'{"id": %d, "v": %d}' % (n, version) for n in range(count)}


lab = start()
old, changes = files(1, 100_000), files(2, 10_000 if CONTROL else 100_000)
publish(lab, "kestrel-1.0", old)
write("source", changes)
publish(lab, "kestrel-1.1", None)
must_get("kestrel-1.0", "game", "--unicast-only")
code, text = get("kestrel-1.1", "game", "--unicast-only", before=["prlimit", "--core=0", f"--as={256 << 20}"])
if code == 0 and not differences("game", changes):
    fine("it was updated")
lost, has_journal = len(differences("game", old)), Path("game/.tidecast/journal").exists()
if code == 1 and not lost:
    fine("it ended with an error, and the old build is whole")
bug(f"it ended with {code}, {lost} old files are gone, and the folder has {'a' if has_journal else 'no'} journal")
