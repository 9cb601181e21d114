#!/usr/bin/env python3
"""A client may take 20 Mbit/s. One download runs in the background under a cap of its own, of 100 kbit/s. A title of
1.5 MB, with no such cap, should not wait, but gets about 150 kbit/s (docs/sdk/library.md).
CONTROL=1 leaves out the first download's own cap.

Usage, as root: one-downloads-cap-slows-the-others.py TIDECAST C_LIBRARY_PREFIX
"""

import ctypes as c
import sys
import threading
import time
from pathlib import Path

import clients_lib as lib

library = c.CDLL(f"{sys.argv[2]}/lib/libtidecast.so.0")
library.tidecast_last_error.restype = c.c_char_p
statuses = {}


class Options(c.Structure):
    _fields_ = [("size", c.c_size_t), ("name", c.c_char_p), ("token", c.c_char_p), ("unset", c.c_uint64 * 5)]


class Progress(c.Structure):
    _fields_ = [("size", c.c_size_t), ("proven", c.c_uint64), ("total", c.c_uint64), ("rest", c.c_uint64 * 5)]


def call(name, *arguments):
    if getattr(library, f"tidecast_{name}")(*arguments):
        lib.give_up(f"{name}: {library.tidecast_last_error()}")


def start(name, cap_bps):
    download, file = c.c_void_p(), c.c_void_p()
    call("download_new", client, c.byref(Options(c.sizeof(Options), name.encode(), token)), c.byref(download))
    call("download_set_cap", download, c.c_uint64(cap_bps))
    call("file_open", f"{name}.copy".encode(), c.byref(file))

    def run():
        statuses[name] = library.tidecast_download_to_file(download, file, None)

    threading.Thread(target=run, daemon=True).start()
    return download


def progress(download):
    figures = Progress(c.sizeof(Progress))
    call("download_progress", download, c.byref(figures))
    return figures


lib.fleet(edges=1)
lib.title("game", "60M")
lib.title("patch", 1_500_000)
client, profile = c.c_void_p(), Path("fleet/console.toml").read_bytes()
token = lib.admin("token home").strip().encode()
call("client_new", profile, c.c_size_t(len(profile)), c.byref(client))
call("client_set_cap", client, c.c_uint64(20_000_000))
game = start("game", 0 if lib.CONTROL else 100_000)
lib.until(lambda: progress(game).total, 30, "the first download")
time.sleep(5)
if statuses:
    lib.give_up(f"the first download has ended: {statuses}")
began, patch = time.monotonic(), start("patch", 0)
has_ended = lib.until(lambda: "patch" in statuses, 30)
if any(statuses.values()):
    lib.give_up(f"a download failed: {statuses}")
took = time.monotonic() - began
lib.verdict(not has_ended, f"The small title had {progress(patch).proven} of 1500000 bytes after {took:.1f} s.")
