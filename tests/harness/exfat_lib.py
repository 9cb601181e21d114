"""An exFAT at `card`, with the 128 KiB clusters that a card of over 32 GB has."""

import contextlib
import os
import subprocess
from pathlib import Path

from folders_lib import sh


@contextlib.contextmanager
def card(cluster="128K"):
    sh("truncate", "-s", "80M", "image")
    sh("mkfs.exfat", "-c", cluster, "image")
    Path("card").mkdir()
    device = sh("losetup", "-f", "--show", "image").strip()
    try:
        sh("mount.exfat-fuse", device, "card")
        yield
    finally:
        subprocess.run(["umount", "card"])
        subprocess.run(["losetup", "-d", device])


def leave(free):
    room = os.statvfs("card")
    Path("card/other").write_bytes(bytes(room.f_bavail * room.f_frsize - free))
