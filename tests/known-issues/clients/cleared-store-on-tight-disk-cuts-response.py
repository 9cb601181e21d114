#!/usr/bin/env python3
"""A gateway's disk has room for one copy of a title. Two clients are getting it, and one has paused. The store is cleared.
The paused one holds the deleted file open, so the other is cut off for a full disk. CONTROL=1 has no client pause.

Usage, as root: cleared-store-on-tight-disk-cuts-response.py TIDECAST"""

import os
import signal
import time
from pathlib import Path

import clients_lib as lib

URL = "http://127.0.0.1:4480/game"
lib.fleet(edges=1, slowest="10Mbit", fastest="20Mbit")
lib.title("game", "40M")
lib.sh("mkdir store; mount -t tmpfs -o size=50m none store")
lib.MOUNTS.append(f"{lib.W}/store")
lib.host("home", 200)
Path("token").write_text(lib.admin("token home"))
words = "gateway --profile fleet/console.toml --token-file token --store store"
lib.spawn("home", [lib.T, *words.split()], "gateway.log")
lib.sh(f"curl -sf --retry 5 --retry-connrefused -r 0-12000000 -o /dev/null {URL}", on="home")
paused = lib.spawn("home", ["sh", "-c", f"curl -s {URL} | (sleep 2; cat >/dev/null)"], "paused.log")
time.sleep(1)
if not lib.CONTROL:
    os.killpg(paused.pid, signal.SIGSTOP)
curl = lib.spawn("home", ["curl", "-fsSN", "-o", "copy", URL], "curl.log")
time.sleep(3)
lib.sh("rm -rf store/*", check=False)
code = curl.wait(120)
if code and "disk is full" not in Path("gateway.log").read_text():
    lib.give_up(f"curl exited with {code}, and the disk was not full")
lib.verdict(code != 0, f"curl exited with {code}.")
