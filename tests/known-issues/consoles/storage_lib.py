"""Adds to history_lib an application with its own storage on the C library, and `get` as other users."""

import ctypes as c
import os
import subprocess as sp
import sys
import threading


def fields(names, *types):
    return type("Fields", (c.Structure,), dict(_fields_=list(zip(names.split(), types))))


u64, u32, size, text, pointer = c.c_uint64, c.c_uint32, c.c_size_t, c.c_char_p, c.c_void_p
Title = fields("size length block_length blocks hash", size, u64, u32, u32, c.c_uint8 * 32)
Options = fields("size name token hash hear context unicast old", size, text, text, *[pointer] * 3, u64, text)
Progress = fields("size proven total multicast unicast waits received decoding", *[u64] * 8)
Open = c.CFUNCTYPE(c.c_int, pointer, c.POINTER(Title), c.POINTER(c.c_uint8))
Transfer = c.CFUNCTYPE(c.c_int, pointer, u64, pointer, size)
Finish = c.CFUNCTYPE(c.c_int, pointer)
Calls = fields(
    "size context open write confirm finish read scratch",
    size,
    pointer,
    Open,
    Transfer,
    pointer,
    Finish,
    Transfer,
    text,
)
STATUS = {0: "OK", 5: "CANCELLED", 7: "DISK_FULL", 8: "STORAGE"}


def set_up(lab, megabytes):
    """One edge, and a console's disk of this size at `home`, which has its temporary folder too."""
    os.chdir(lab.dir)
    os.umask(0o022)
    lab.fleet(1, lines=("25Mbit", "50Mbit"))
    lab.hub(f"mkdir home && mount -t tmpfs -o size={megabytes * 10**6},mode=777 none home")
    os.environ["TMPDIR"] = str(lab.dir / "home")
    # Other users may have no way to the program's own folder.
    lab.hub(f"touch tidecast && mount --bind {lab.binary} tidecast && chmod 755 .")


def start_get(lab, title, user, *options):
    """Downloads to home/game as a user who has a group of their own, and is in group 100."""
    words = f"./tidecast get --profile {lab.profile()} --token-file {lab.token('home')} {title} -o home/game"
    return sp.Popen(
        [*words.split(), *options],
        user=user,
        group=user,
        extra_groups=[100],
        stdout=sp.PIPE,
        stderr=sp.STDOUT,
        text=True,
    )


def get(lab, title, user):
    """Returns whether it made a true copy, and its last line."""
    child = start_get(lab, title, user)
    said = child.communicate(timeout=150)[0].strip().split("\n")[-1]
    return not child.returncode and is_copy(lab, "home/game", title), said


def is_copy(lab, path, title):
    return (lab.dir / path).read_bytes() == (lab.dir / f"{title}.bin").read_bytes()


class Storage:
    """Writes each block at its offset, lists those of the present version, and syncs in `finish`."""

    def __init__(self, path, scratch=None, reserves=False):
        self.file, self.reserves = os.open(path, os.O_RDWR | os.O_CREAT, 0o644), reserves
        self.hash, self.held = None, set()
        self.calls = Calls(
            c.sizeof(Calls),
            None,
            Open(self.open),
            Transfer(self.write),
            None,
            Finish(self.finish),
            Transfer(self.read),
            scratch,
        )

    def open(self, _, title, held):
        if self.hash != bytes(title[0].hash):
            self.hash, self.held = bytes(title[0].hash), set()
        for offset in self.held:
            held[offset // title[0].block_length] = 1
        try:
            if self.reserves:
                os.posix_fallocate(self.file, 0, title[0].length)
        except OSError as error:
            return error.errno
        return 0

    def write(self, _, offset, start, length):
        data, done = c.string_at(start, length), 0
        try:
            while done < length:
                done += os.pwrite(self.file, data[done:], offset + done)
        except OSError as error:
            return error.errno
        self.held.add(offset)
        return 0

    def read(self, _, offset, start, length):
        c.memmove(start, os.pread(self.file, length, offset).ljust(length), length)
        return 0

    def finish(self, _):
        os.fsync(self.file)
        return 0


def download(lab, title, storage, cancel_at=None):
    """Returns how it ended, and the megabytes that came. `cancel_at` counts megabytes of multicast."""
    lib = c.CDLL(os.path.join(PREFIX, "lib/libtidecast.so.0"))
    client, handle, profile = pointer(), pointer(), (lab.dir / lab.profile()).read_bytes()
    options = Options(c.sizeof(Options), title.encode(), (lab.dir / lab.token("home")).read_bytes().strip())
    assert not lib.tidecast_client_new(profile, size(len(profile)), c.byref(client))
    assert not lib.tidecast_download_new(client, c.byref(options), c.byref(handle))
    ended, now = [], Progress(c.sizeof(Progress))

    def run():
        ended.append(lib.tidecast_download_to_storage(handle, c.byref(storage.calls), None))

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    while thread.is_alive():
        thread.join(0.005)
        lib.tidecast_download_progress(handle, c.byref(now))
        if cancel_at and now.multicast > cancel_at * 1e6:
            lib.tidecast_download_cancel(handle)
    lib.tidecast_download_progress(handle, c.byref(now))
    status, came = STATUS.get(ended[0], ended[0]), (now.multicast + now.unicast) / 1e6
    lab.say(f"{title}: {status}, after {came:.1f} MB")
    return status, came


PREFIX = os.path.abspath(sys.argv[2]) if len(sys.argv) > 2 else None
