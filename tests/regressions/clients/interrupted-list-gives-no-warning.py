#!/usr/bin/env python3
"""A `revoke` of a long list is killed after its first parts. `status` should then warn that the list is half done.
CONTROL=1 lets it finish.
"""

import signal
import subprocess
import time
from pathlib import Path

import clients_lib as lib

CONSOLES = 500_000


def entries():
    return lib.status()["edges"][0]["report"]["fleet"]["applied"]


def has_begun():
    """The command runs only a moment between looks, so it can't finish unseen."""
    command.send_signal(signal.SIGCONT)
    time.sleep(0.1)
    command.send_signal(signal.SIGSTOP)
    return entries() > before + 1 and lib.admin("revocations").split()


lib.fleet(edges=3)
Path("list").write_text("".join(f"console-{n}\n" for n in range(CONSOLES)))
before = entries()
command = subprocess.Popen([lib.T, "revoke", "--fleet", "fleet", "--file", "list"], stderr=subprocess.DEVNULL)
if not lib.CONTROL:
    lib.until(has_begun, 120, "the first parts")
    command.kill()
command.wait()
revoked, warnings = len(lib.admin("revocations").split()), lib.status()["warnings"]
if (revoked == CONSOLES) != lib.CONTROL:
    lib.give_up(f"{revoked} of {CONSOLES} are revoked")
is_warned = any("revoke" in warning for warning in warnings)
lib.verdict(is_warned == lib.CONTROL, f"{revoked} of {CONSOLES} are revoked, with warnings {warnings}")
