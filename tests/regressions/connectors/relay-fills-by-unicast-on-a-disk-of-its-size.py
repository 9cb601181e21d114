"""A relay whose disk has the room that the manual asks for finds none for its rows, and takes a whole title from an edge by unicast.

1. A title has 63 MB, so the manual asks for 63 + 1.15 * 63 = 136 MB. The relay has `size = "150MB"`, on an empty disk of 150 MB.

Expected: it fills from the channels. With CONTROL=1 the disk has 250 MB.
"""

import re

from harness import CONTROL, until, verdict
from harness.disks import mount
from harness.provider import Provider

lab = Provider().found(1)
lab.add_relay("r1", 130, size="150MB")
lab.set_map()
mount("none", "r1/data", "-t", "tmpfs", "-o", "size=%d" % (250e6 if CONTROL else 150e6))
lab.title("game", 60 << 20)
lab.start_relay("r1")


def done():
    return re.search(r"downloaded .*unicast_bytes=(\d+)", open("r1.log").read())


is_filled = until(done, 45)
print(open("r1.log").read())
if not is_filled:
    verdict(True, "The relay did not fetch the title.")
verdict(int(done()[1]) > 30e6, f"The relay took {int(done()[1]) / 1e6:.0f} of 63 MB by unicast.")
