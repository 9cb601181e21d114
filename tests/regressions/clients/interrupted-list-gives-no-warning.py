"""A `revoke` of a long list is killed after its first parts. `status` should then warn that the list is half done.
CONTROL=1 lets it finish.
"""

import signal
import subprocess
import time
from pathlib import Path

from harness import CONTROL, give_up, verdict, wait_for
from harness.provider import Provider

CONSOLES = 500_000


def entries():
    return lab.status()["edges"][0]["report"]["fleet"]["applied"]


def has_begun():
    """The command runs only a moment between looks, so it can't finish unseen."""
    command.send_signal(signal.SIGCONT)
    time.sleep(0.1)
    command.send_signal(signal.SIGSTOP)
    return entries() > before + 1 and lab.admin("revocations", quiet=True).out.split()


lab = Provider().found(3)
Path("list").write_text("".join(f"console-{n}\n" for n in range(CONSOLES)))
before = entries()
command = subprocess.Popen([lab.program, "revoke", "--fleet", "fleet", "--file", "list"], stderr=subprocess.DEVNULL)
if not CONTROL:
    wait_for(has_begun, 120, "the first parts")
    command.kill()
command.wait()
revoked, warnings = len(lab.admin("revocations", quiet=True).out.split()), lab.status()["warnings"]
if (revoked == CONSOLES) != CONTROL:
    give_up(f"{revoked} of {CONSOLES} are revoked")
is_warned = any("revoke" in warning for warning in warnings)
verdict(is_warned == CONTROL, f"{revoked} of {CONSOLES} are revoked, with warnings {warnings}")
