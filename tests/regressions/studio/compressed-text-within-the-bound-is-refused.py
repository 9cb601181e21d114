"""`publish` refuses a file that unpacks to far less than the manual allows. 0.7 published it.

The file is a gzip of 300 MiB of text: rows of the digit 0, as in a nearly empty grid.

Expected: it is published, since "each may unpack to 1,024 times its length, and all together to 1 GiB more".
With CONTROL=1 the rows are of dots.
"""

import gzip

from harness import CONTROL, MB, verdict
from harness.folders import up, write

up.start()
packed = gzip.compress(((b"." if CONTROL else b"0") * 65535 + b"\n") * 16 * 300, 6)
write("build", {"grid.txt.gz": packed})
result = up.run("publish --fleet fleet build --name game-1")
verdict(result.code, f"It unpacks to {300 * MB // len(packed)} times its length, and publish exited {result.code}.")
