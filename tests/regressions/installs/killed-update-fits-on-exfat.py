"""On a disk with no holes, an update that has just fitted can be finished after a kill."""

import os
import re
from pathlib import Path

from harness import MB, bug, fine, need, noise
from harness.disks import card, leave
from harness.folders import differences, get, install, publish, up


def body():
    pack = noise("pack", 16 * MB)
    old, new = {"a.pak": pack}, {"a.pak": pack[:-MB] + noise("patch", MB)}
    publish("kestrel-1.0", old)
    publish("kestrel-1.1", new)
    with card("4K"):
        install("kestrel-1.0", "card/game", old, "--unicast-only")
        leave(6 * MB)
        words = get("kestrel-1.1", "card/game", "--unicast-only")[1]
        need(lacking := re.search(r"(\d+) more bytes", words), words)
        os.truncate("card/other", os.path.getsize("card/other") - int(lacking[1]) - 2 * MB)
        # It is killed as it writes its second journal, when the old pack has left.
        draft = Path("card/game/.tidecast/journal.new").resolve()
        tracer = ["strace", "-fo", "trace", "-P", draft, "-e", "inject=pwrite64:signal=KILL:when=2"]
        code, words = get("kestrel-1.1", "card/game", "--unicast-only", before=tracer)
        need(code != 0 and not Path("card/game/a.pak").exists(), f"the kill came at the wrong time: {words}")
        code, words = get("kestrel-1.1", "card/game", "--unicast-only")
        if code != 0 or differences("card/game", new):
            bug(f"the next run failed: {words}")
    fine("it was finished")


up.start()
body()
