#!/usr/bin/env python3
"""A `revoke` of a long list is killed after its first parts. `status` should then warn that the list is half done.
That is mended. CONTROL=1 lets it finish.

Usage, as root: interrupted-list-gives-no-warning.py TIDECAST"""

import subprocess
from pathlib import Path

import clients_lib as lib

CONSOLES = 500_000


def entries():
    return lib.status()["edges"][0]["report"]["fleet"]["applied"]


lib.fleet(edges=3)
Path("list").write_text("".join(f"console-{n}\n" for n in range(CONSOLES)))
before = entries()
command = subprocess.Popen([lib.T, "revoke", "--fleet", "fleet", "--file", "list"], stderr=subprocess.DEVNULL)
if not lib.CONTROL:
    lib.until(lambda: entries() > before + 1, 120, "the first parts")
    command.kill()
command.wait()
revoked, warnings = len(lib.admin("revocations").split()), lib.status()["warnings"]
lib.verdict(0 < revoked < CONSOLES and not warnings, f"{revoked} of {CONSOLES} are revoked, with warnings {warnings}")
