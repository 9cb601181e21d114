"""`publish` lets out a key in a `.lzma` file that has its header, if it was not made with the default settings.

The file is the fleet's authority key, compressed with `lc=0,lp=2,pb=2`, which suits textures and tables.

Expected: `publish` refuses the build.
With CONTROL=1 it has the default `lc=3,lp=0,pb=2`.
"""

import lzma
from pathlib import Path

from harness import CONTROL, verdict
from harness.cases.studio import leaks
from harness.folders import up

up.start()
settings = {"id": lzma.FILTER_LZMA1, "preset": 6, **({} if CONTROL else {"lc": 0, "lp": 2})}
data = b"settings\n" * 500 + Path("fleet/authority.key").read_bytes()
got = leaks({"data.lzma": lzma.compress(data, lzma.FORMAT_ALONE, filters=[settings])})
verdict(got, f"a player has the key in {got}")
