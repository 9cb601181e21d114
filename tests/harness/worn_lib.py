"""An ext4 at `disk`, on a drive whose sectors can become unreadable. It needs cc and libfuse3."""

import contextlib
import fcntl
import os
import struct
import subprocess
from pathlib import Path

from folders_lib import MB, need, sh

SOURCE = Path(__file__).resolve().with_name("worn_disk.c")
SECTOR, FIBMAP = 4096, 1
UNTIL_WRITTEN, FOR_GOOD = 1, 2


@contextlib.contextmanager
def worn_disk(size=400 * MB):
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
        subprocess.run(["umount", "disk"])
        subprocess.run(["umount", "-l", "drive"])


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
