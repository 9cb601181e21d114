"""Two studios have published one file. The only edge loses its objects, and one studio publishes it again.

Expected: the other's title is filled from that copy, so a new relay gets the file under whichever name it asks.
"""

import os
import shutil
from pathlib import Path

from harness import bug, need, sh, until, verdict
from harness.provider import Provider


def case(lab):
    lab.add_relay("r1", 130)
    lab.set_map()
    Path("hawk-1.bin").write_bytes(os.urandom(3_000_000))
    shutil.copy("hawk-1.bin", "kite-1.bin")
    for studio in "hawk", "kite":
        lab.admin(f"certificate issue-studio {studio} --dir {studio}")
        lab.publish(f"{studio}-1", fleet=studio)
    lab.stop()
    sh("rm -rf host-0/data/objects")
    lab.start(0)
    need(until(lambda: lab.run("list --fleet fleet", quiet=True).code == 0, 30), "the edge did not start")
    lab.publish("hawk-1", fleet="hawk")
    lab.start_relay("r1")
    if not until(lambda: "downloaded title=" in Path("r1.log").read_text(), 60):
        bug("the relay holds neither title")
    holders = lab.titles()["kite-1"]["held_by"]
    return holders != [0], f"the relay has the file, and kite-1 is held by {holders}"


verdict(*case(Provider().found(1)))
