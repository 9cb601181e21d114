"""Disks that are small, have large clusters or are worn."""

import contextlib
import fcntl
import os
import struct
from pathlib import Path

from harness import MB, need, sh

SOURCE = Path(__file__).with_name("worn_disk.c")
SECTOR, FIBMAP = 4096, 1
UNTIL_WRITTEN, FOR_GOOD = 1, 2


def mount(source, place, *options):
    Path(place).mkdir(parents=True, exist_ok=True)
    sh("mount", *options, source, place)


def mount_ext4():
    """One of 240 MiB at `disk`, with room for 50,000 files."""
    sh("truncate -s 240M image; mkfs.ext4 -q -b4096 -m0 -N 50000 image")
    mount("image", "disk", "-o", "loop")


@contextlib.contextmanager
def card(cluster="128K", size=80 * MB):
    """An exFAT at `card`. One of over 32 GB has clusters of 128 KiB."""
    sh(f"truncate -s {size} image; mkfs.exfat -c {cluster} image; mkdir card")
    device = sh("losetup --find --show image").strip()
    try:
        sh("mount.exfat-fuse", device, "card")
    finally:
        # The device goes once nothing uses it.
        sh("losetup", "--detach", device)
    try:
        yield
    finally:
        sh("umount card", check=False)


def leave(free, disk="card"):
    """Fills the disk with its file `other`, up to so many free bytes."""
    room = os.statvfs(disk)
    Path(disk, "other").write_bytes(bytes(room.f_bavail * room.f_frsize - free))


@contextlib.contextmanager
def worn_disk(size=400 * MB):
    """An ext4 at `disk`, on a drive whose sectors can become unreadable. It needs cc and libfuse3."""
    sh("cc", SOURCE, "-o", "worn_disk", "-lfuse3")
    sh("truncate", "-s", size, "image")
    sh("mkfs.ext4", "-qF", "-b", SECTOR, "-E", "lazy_itable_init=0,lazy_journal_init=0", "image")
    Path("sectors").write_bytes(bytes(size // SECTOR + 1024))
    Path("drive").touch()
    Path("disk").mkdir(exist_ok=True)
    sh("./worn_disk", "image", "sectors", "drive")
    sh("mount", "-o", "loop", "drive", "disk")
    try:
        yield
    finally:
        sh("umount disk", check=False)
        sh("umount -l drive", check=False)


def spoil(path, offset, kind=UNTIL_WRITTEN):
    """Makes the sector that has this byte of a file unreadable. A negative offset counts from the end."""
    offset %= os.path.getsize(path)
    with open(path, "rb") as file, open("sectors", "r+b", buffering=0) as sectors:
        os.fsync(file.fileno())
        (sector,) = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", offset // SECTOR)))
        need(sector, f"{path} has a hole there")
        sectors.seek(sector)
        sectors.write(bytes([kind]))
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with contextlib.suppress(OSError):
            os.pread(file.fileno(), 1, offset)
            need(False, "the sector can still be read")
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
