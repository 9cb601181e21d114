"""Shared by the scripts beside it: a fleet from `tidecast up`, a studio's folder, players and made-up builds.

A script calls main(case). The case returns (is_bug, what_it_saw). Any exception gives exit 2.
"""

import ctypes as c
import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
INDEX_MAGIC = b"\x89tidecast build\r\n\x1a\0"

# These numbers and the four structures are those of tidecast.h.
EVENT_REFUSED, CANCELLED = 1, 5
WITHHELD = {104: "not for this token", 106: "unknown", 107: "not released", 108: "withdrawn"}


class Options(c.Structure):
    _fields_ = [
        ("size", c.c_size_t),
        ("name", c.c_char_p),
        ("token", c.c_char_p),
        ("expected_hash", c.c_char_p),
        ("on_event", c.c_void_p),
        ("context", c.c_void_p),
        ("unicast_only", c.c_uint64),
        ("old_version", c.c_char_p),
    ]


class Event(c.Structure):
    _fields_ = [("size", c.c_size_t), ("kind", c.c_int32), ("reason", c.c_int32)]


class Storage(c.Structure):
    _fields_ = [("size", c.c_size_t)] + [
        (name, c.c_void_p) for name in ("context", "open", "write", "confirm", "finish", "read", "scratch_path")
    ]


class Title(c.Structure):
    _fields_ = [
        ("size", c.c_size_t),
        ("length", c.c_uint64),
        ("block_length", c.c_uint32),
        ("blocks", c.c_uint32),
        ("hash", c.c_uint8 * 32),
    ]


class SetUp(Exception):
    """Something other than the bug went wrong."""


def need(is_so, what):
    if not is_so:
        raise SetUp(what)


def last_line(done):
    lines = (done.stderr.strip() or done.stdout.strip()).splitlines()
    return lines[-1] if lines else ""


def noise(seed, length):
    return random.Random(seed).randbytes(length)


def make_build(folder, version, extra=None):
    """A small game. Its engine is the same in each version, and its data and version differ."""
    files = {
        "bin/engine": noise("engine", 600_000),
        "data/levels.pak": noise("levels", 300_000) + noise(version, 20_000),
        "version.txt": version.encode(),
        **(extra or {}),
    }
    for name, content in files.items():
        path = Path(folder, name)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
    return folder


class Fleet:
    """A fleet in the working folder, with the studio `kestrel` in the folder `ci`."""

    def __init__(self, program, edges=1):
        self.program, self.edges, self.players = program, edges, 0
        self.start()
        self.ok("certificate", "issue-studio", "--fleet", "fleet", "kestrel", "--dir", "ci")

    def start(self):
        with open("up.log", "w") as log:
            command = [self.program, "up", "--edges", str(self.edges), "--dir", "fleet"]
            self.up = subprocess.Popen(command, stdout=log, stderr=log, stdin=subprocess.DEVNULL)
        wait_for(lambda: "The fleet is up" in Path("up.log").read_text(), 60, "the fleet to start")
        self.pids = [int(it) for it in re.findall(r"^edge.*?pid (\d+)", Path("up.log").read_text(), re.M)]

    def run(self, *words, timeout=120):
        command = [self.program, *map(str, words)]
        done = subprocess.run(command, capture_output=True, text=True, timeout=timeout, stdin=subprocess.DEVNULL)
        if "--json" not in words and words[0] != "token":
            said = last_line(done) if done.returncode else (done.stdout.strip().splitlines() or [""])[-1]
            print(f"$ tidecast {' '.join(command[1:])}\n    exit {done.returncode}: {said}", flush=True)
        return done

    def ok(self, *words, **more):
        done = self.run(*words, **more)
        need(done.returncode == 0, f"`{' '.join(map(str, words))}` failed: {last_line(done)}")
        return done

    def ci(self, *words):
        """A command of the studio's, which may fail."""
        return self.run(*words, "--fleet", "ci")

    def ci_ok(self, *words):
        return self.ok(*words, "--fleet", "ci")

    def publish(self, folder, name, *options):
        return self.ci_ok("publish", folder, "--name", name, *options)

    def titles(self):
        return {it["name"]: it for it in json.loads(self.ci_ok("list", "--json").stdout)}

    def player(self, *titles):
        """A player with an ordinary token for these names, or for all."""
        self.players += 1
        limits = [word for title in titles for word in ("--title", title)]
        path = Path(f"player-{self.players}.token")
        path.write_text(self.ok("token", "--fleet", "fleet", *limits, f"player-{self.players}").stdout)
        return Player(self, path)


class RealFleet(Fleet):
    """One edge on the kernel's sockets, for the C library and for relays."""

    def start(self):
        self.ok("init", "--dir", "fleet", "--backbone", "10Gbit", "127.0.0.1")
        with open("edge.log", "w") as log:
            subprocess.Popen([self.program, "edge", "--config", "fleet/edge-0/edge.toml"], stdout=log, stderr=log)
        wait_for(lambda: self.run("status", "--fleet", "fleet", "--json").returncode == 0, 60, "the edge")


class Player:
    def __init__(self, fleet, token):
        self.fleet, self.token = fleet, token

    def get(self, name, output, *options, patience="5s"):
        who = ["--profile", "fleet/console.toml", "--token-file", self.token]
        return self.fleet.run("get", name, "-o", output, *options, *who, "--timeout", patience)

    def title(self, name):
        """The bytes of one title as the fleet serves it to this player, or None if the fleet withholds it.

        Any other failure is one of the set-up. It uses the C library, under TIDECAST_C, with storage of its own.
        """
        import blake3

        need(isinstance(self.fleet, RealFleet), "the C library needs a RealFleet")
        library = c.CDLL(f"{os.environ['TIDECAST_C']}/lib/libtidecast.so")
        library.tidecast_last_error.restype = c.c_char_p
        client, download, blocks, refusals = c.c_void_p(), c.c_void_p(), {}, []

        @c.CFUNCTYPE(None, c.c_void_p, c.POINTER(Event))
        def on_event(_, event):
            # The library would wait for a title that is unknown or not released.
            if event[0].kind == EVENT_REFUSED and event[0].reason in WITHHELD:
                refusals.append(event[0].reason)
                library.tidecast_download_cancel(download)

        @c.CFUNCTYPE(c.c_int, c.c_void_p, c.c_void_p, c.c_void_p)
        def on_open(*_):
            return 0

        @c.CFUNCTYPE(c.c_int, c.c_void_p, c.c_uint64, c.c_void_p, c.c_size_t)
        def on_write(_, offset, block, length):
            blocks[offset] = c.string_at(block, length)
            return 0

        profile, token = Path("fleet/console.toml").read_bytes(), self.token.read_bytes().strip()
        options = Options(c.sizeof(Options), name.encode(), token, None, c.cast(on_event, c.c_void_p), None, 1, None)
        storage = Storage(c.sizeof(Storage), None, c.cast(on_open, c.c_void_p), c.cast(on_write, c.c_void_p))
        title = Title(c.sizeof(Title))
        need(library.tidecast_client_new(profile, c.c_size_t(len(profile)), c.byref(client)) == 0, "no client")
        need(library.tidecast_download_new(client, c.byref(options), c.byref(download)) == 0, "no download")
        patience = threading.Timer(30, library.tidecast_download_cancel, [download])
        patience.start()
        status = library.tidecast_download_to_storage(download, c.byref(storage), c.byref(title))
        error = library.tidecast_last_error().decode() if status else ""
        patience.cancel()
        patience.join()
        library.tidecast_download_free(download)
        library.tidecast_client_free(client)

        if status == CANCELLED and refusals:
            status = refusals[0]
        if status in WITHHELD:
            print(f"The title {name} is {WITHHELD[status]}.", flush=True)
            return None
        need(status == 0, f"{name} was neither served nor withheld: status {status}, {error}")
        content = b"".join(blocks[offset] for offset in sorted(blocks))
        need(blake3.blake3(content).digest() == bytes(title.hash), f"the bytes of {name} don't have its hash")
        print(f"The title {name} has {len(content)} bytes.", flush=True)
        return content

    def parts(self, *names):
        """The bytes of each part that these indexes or previews list and that this player is served, by name."""
        listed = sorted({part[0] for name in names for part in parts_in(self.title(name))})
        served = {name: content for name in listed if (content := self.title(name)) is not None}
        need(served, "the player is served no part at all")
        return served


def parts_in(index):
    """The parts that an index or a preview lists, as (name, hash, has_key)."""
    import cbor2

    need(index and index.startswith(INDEX_MAGIC), "that title is no index")
    fields = cbor2.loads(index[len(INDEX_MAGIC) + 1 :])
    parts = [fields[3], *(patch[2] for patch in fields[4]), *(earlier[1] for earlier in fields[5])]
    return [(f"{it[0]}/@{bytes(it[1]).hex()[:16]}", bytes(it[1]), len(it) > 5 and it[5] is not None) for it in parts]


def wait_for(test, seconds, what):
    deadline = time.monotonic() + seconds
    while not test():
        need(time.monotonic() < deadline, f"waited {seconds} s for {what}")
        time.sleep(0.02)


def main(case):
    if len(sys.argv) != 2:
        print(f"usage: {sys.argv[0]} PATH_OF_TIDECAST")
        sys.exit(2)
    program = os.path.realpath(sys.argv[1])
    if "STUDIO_WORK" not in os.environ:
        work = tempfile.mkdtemp(prefix="studio-")
        env = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
        env.update(STUDIO_WORK=work, XDG_CACHE_HOME=f"{work}/cache")
        alone = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        try:
            code = subprocess.run([*alone, sys.executable, os.path.abspath(sys.argv[0]), program], env=env).returncode
        except BaseException:
            traceback.print_exc()
            code = 2
        shutil.rmtree(work, ignore_errors=True)
        sys.exit({100: 0, 101: 1}.get(code, 2))
    try:
        work = os.environ["STUDIO_WORK"]
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        size = os.environ.get("STUDIO_ROOM", "1200m")
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", work], check=True)
        os.chdir(work)
        is_bug, seen = case(program)
    except BaseException as error:
        traceback.print_exc()
        print(f"SET-UP FAILED: {error}", flush=True)
        os._exit(2)
    print(f"{'BUG' if is_bug else 'OK'}: {seen}", flush=True)
    os._exit(101 if is_bug else 100)
