"""A mirror answers each range from the start of the 64 KiB block that holds it, and says so in Content-Range.

An install of 400 kB under a cap of 200 kbit/s should finish, or be told what is wrong with the mirror.
CONTROL=1 has the mirror answer exactly the range that is asked.
"""

import re
import time
from pathlib import Path

from harness import CONTROL, noise, verdict
from harness.cases.specs import Studio, is_same, serve
from harness.folders import write

BLOCK = 1 if CONTROL else 64 << 10
asked = []


def widen(handler, path):
    if found := re.fullmatch(r"bytes=(\d+)-(\d+)", handler.headers.get("Range", "")):
        data, (first, last) = Path("export/public" + path).read_bytes(), map(int, found.groups())
        asked.append(found[0])
        first -= first % BLOCK
        return handler.answer(206, data[first : last + 1], Content_Range=f"bytes {first}-{last}/{len(data)}")


studio = Studio()
write("game-1", {"data.pak": noise(1, 400_000)})
studio.release("game-1")
serve(widen)
began = time.time()
code, log = studio.get("live", "game", "--max-rate 200kbit", seconds=80)
most = max(set(asked), key=asked.count)
seen = f"get gave {code} after {time.time() - began:.0f} s, and asked {asked.count(most)} times for {most}"
verdict(code != 0 or not is_same("game-1", "game"), f"{seen}: {' '.join(log.strip().splitlines()[-2:])}")
