"""An edge goes on with its old keys and vote, though the hypervisor says that its machine was restored.

1. Edge 0 gets a /dev of its own, in which a file stands for the VMClock device.
2. A live migration changes that file's marker of disruption, and then a snapshot its generation.

Expected: the edge outlasts the first, exits with a failure at the second, and serves again once it is restarted.
CONTROL=1 leaves the snapshot out.
"""

import struct
from pathlib import Path

from harness import CONTROL, need, until, verdict
from harness.lab import Lab, log_end

OWN_DEV = "mount -t tmpfs tmpfs /dev && ln -s $PWD/vmclock /dev/vmclock0 && exec $0 $@"


def lay_out(disruptions, generation):
    """Writes `struct vmclock_abi` in place, with the flag that says that it has a generation."""
    head = struct.pack("<IIHBBIQQ", 0x4B4C4356, 4096, 1, 0xFF, 0, 0, disruptions, 1 << 8)
    with open("vmclock", "r+b") as page:
        page.write((head + bytes(8) + bytes(8 * 8) + struct.pack("<Q", generation)).ljust(4096, b"\0"))


def case(lab):
    Path("vmclock").touch()
    lay_out(0, 0)
    lab.init(3)
    lab.wrappers[0] = ["unshare", "--mount", "sh", "-c", OWN_DEV]
    lab.bring_up(0, 1, 2)
    lab.publish("game")
    lay_out(1, 0)
    if until(lambda: lab.edges[0].poll() is not None, 2):
        return True, f"a live migration stopped the edge: {log_end(0)}"
    if CONTROL:
        return False, "the edge runs on"
    lay_out(2, 1)
    if not until(lambda: lab.edges[0].poll() is not None, 10):
        return True, "the edge runs on"
    code, said = lab.edges[0].returncode, log_end(0)
    lab.start(0)
    lab.stop(1)
    need(lab.can_serve(30) and until(lambda: lab.gets("game"), 30), "the edge did not come back")
    return code != 1 or "snapshot" not in said, f"the edge exited {code}: {said}"


verdict(*case(Lab()))
