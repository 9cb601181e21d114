"""An embargoed title is being uploaded, over a line of 20 Mbit/s, when the edge that takes it is revoked."""

import contextlib
import os
import re
import time
from pathlib import Path

from harness import CONTROL, MB, need, say, sh, until, verdict
from harness.cases.history import slow_down


def held_by(edge, secret):
    """How many MiB of the title are on an edge's disk."""
    copies = [it.read_bytes() for it in Path(f"host-{edge}/data/objects").glob("*/*/data")]
    pieces = [slice(at, at + MB) for at in range(0, len(secret), MB)]
    return max((sum(copy[it] == secret[it] for it in pieces) for copy in copies), default=0)


def taker():
    """The edge to which the command has sent over 2 MiB, as a list of one."""
    counts = re.findall(r"bytes (\d+)", sh("nft list table inet count"))
    return [n for n, count in enumerate(counts) if int(count) > 2 * MB]


def play(lab, folder, name):
    """Publishes from this folder, and revokes from the fleet's own. With CONTROL=1 it revokes an edge first."""
    secret = os.urandom(40 * MB)
    Path("secret.bin").write_bytes(secret)
    slow_down(20, *[("127.0.0.1", lab.host(n)) for n in range(3)])
    rules = " ".join(f"ip saddr 127.0.0.1 ip daddr {lab.host(n)} counter;" for n in range(3))
    sh("nft", f"table inet count {{ chain input {{ type filter hook input priority 1; {rules} }}; }}")
    edge = 0
    if CONTROL:
        lab.admin("certificate revoke edge-0")
    job = lab.spawn(f"publish --fleet {folder} secret.bin --name {name} --release-in 24h")
    if not CONTROL:
        need(until(taker, 20), "the upload has not begun")
        edge = taker()[0]
        lab.admin(f"certificate revoke edge-{edge}")
    time.sleep(1)
    before = most = held_by(edge, secret)
    say(f"edge {edge} has {before} MiB")
    need(before < 30, "the upload was nearly over")
    while job.poll() is None:
        with contextlib.suppress(OSError):
            most = max(most, held_by(edge, secret))
        time.sleep(0.5)
    lab.finish(job)
    verdict(most > before + 2, f"the revoked edge had {before} of 40 MiB when `revoke` had returned, and then {most}")
