"""What these scripts share: one real edge, builds and `get`."""

import contextlib
import os
import re
import shutil
import socket
import subprocess
import time
from pathlib import Path

from harness import PROGRAM, background, need, say, sh, wait_for
from harness.folders import write
from harness.lab import Lab


def start(rates="--backbone 4Gbit --slowest-line 100Mbit --fastest-line 800Mbit"):
    lab = Lab()
    lab.rates = rates
    lab.init(1)
    lab.bring_up(0)
    Path("token").write_text(lab.token("player-1"))
    Path("spool").mkdir()
    return lab


def publish(lab, name, tree, *options):
    shutil.rmtree("source", ignore_errors=True)
    write("source", tree)
    return lab.admin("publish", "source", "--name", name, "--spool", "spool", *options, quiet=True).text


def start_get(name, place, *options, before=()):
    player = "--profile", "fleet/console.toml", "--token-file", "token", "--unicast-only"
    command = [*before, PROGRAM, "get", name, "-o", place, *player, *options]
    return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def end(process):
    """The exit status and the last words."""
    text = process.communicate(timeout=200)[0]
    words = " / ".join(it for it in text.strip().splitlines() if not re.match(r" *\d+% of", it))[-500:]
    say(f"exit {process.returncode}: {words}")
    return process.returncode, words


def get(name, place, *options, **how):
    return end(start_get(name, place, *options, **how))


def must_get(name, place, *options, **how):
    code, words = get(name, place, *options, **how)
    need(code == 0, f"{name} did not come: {words}")
    return words


def ext4(size):
    sh(f"truncate -s {size} image; mkfs.ext4 -q -b4096 -m0 image; mkdir -p disk; mount -o loop image disk")


def leave(room):
    """Fills `disk` with its file `other`, up to so many free bytes."""
    sh("rm -f disk/other; sync -f disk")
    disk = os.statvfs("disk")
    sh(f"fallocate -l {(disk.f_bavail * disk.f_frsize - room) // 4096 * 4096} disk/other; sync -f disk", check=False)


def start_gateway():
    background([PROGRAM, "gateway", "--profile", "fleet/console.toml", "--store", "store"], "gateway.log")
    wait_for(lambda: sh("curl -s -m 1 http://127.0.0.1:4480/", check=False), 15, "the gateway to start")


def await_first_byte(token):
    """Asks the gateway for `pack`. Returns the status line, and the seconds until a byte of the body or the end."""
    asked, answer = time.time(), b""
    with socket.create_connection(("127.0.0.1", 4480), timeout=90) as client:
        client.sendall(f"GET /pack HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        with contextlib.suppress(ConnectionResetError):
            while not answer.partition(b"\r\n\r\n")[2] and (data := client.recv(65536)):
                answer += data
    need(answer, "there was no answer")
    return answer.splitlines()[0].decode(), time.time() - asked
