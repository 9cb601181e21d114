"""Real edges and homes, each in a network namespace of its own, around a bridge with no link out.

`run(case)` moves the script into private network, mount and process namespaces, on a tmpfs. Its parent, `..`, is on the real disk. Run it as root.
Host N is 192.0.2.(N+1), and edge N runs on host N. The operator is 192.0.2.99. Homes are hosts 199 and up.
"""

import itertools
import json
import os
import random
import re
import shlex
import shutil
import signal
import subprocess as sp
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

NET = "192.0.2."
CONTROL = os.environ.get("CONTROL") == "1"
START = time.time()


def sh(line, check=True):
    return sp.run(line, shell=True, check=check, capture_output=True, text=True).stdout


def until(test, seconds, gap=0.2):
    end = time.time() + seconds
    while not (found := test()) and time.time() < end:
        time.sleep(gap)
    return found


def ended(process, seconds):
    """The exit status, or None if it still runs after so long."""
    try:
        return process.wait(seconds)
    except sp.TimeoutExpired:
        return None


def on(host):
    return [] if host is None else ["ip", "netns", "exec", f"h{host}"]


class Console:
    """A `tidecast get`, with the times at which its partial file was written."""

    def __init__(self, fleet, words, out, host):
        self.out, self.began, self.writes, self.ended = Path(out), time.time(), [], None
        words = [
            fleet.binary,
            "get",
            *words,
            "-o",
            out,
            "--log",
            "tidecast=info,tidecast_receiver=debug,tidecast_console=debug",
        ]
        self.process = sp.Popen(on(host) + words, stdout=open(f"{out}.log", "a"), stderr=sp.STDOUT)
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self):
        last = 0
        while self.runs():
            try:
                found = os.stat(f"{self.out}.partial")
                if found.st_blocks and found.st_mtime_ns != last:
                    last = found.st_mtime_ns
                    self.writes.append(time.time())
            except OSError:
                pass
            time.sleep(0.05)
        self.ended = time.time()

    def runs(self):
        return self.process.poll() is None

    def log(self):
        return Path(f"{self.out}.log").read_text()

    def last_line(self):
        return (self.log().strip().splitlines() or [""])[-1]


class Fleet:
    def __init__(self, binary):
        self.binary, self.edges, self.hosts, self.count = binary, {}, set(), itertools.count(1)
        self.prefix, self.server, self.settings = {}, None, ""
        sh(
            "mkdir -p /run/netns; mount -t tmpfs none /run/netns; mount --make-rshared /; ip link set lo up;"
            f"ip link add hub address 02:00:00:00:00:01 up type bridge mcast_snooping 0; ip address add {NET}99/24 dev hub;"
            "ip route add default dev hub"
        )

    def host(self, number):
        if number not in self.hosts:
            self.hosts.add(number)
            n = f"ip -n h{number}"
            sh(
                f"ip netns add h{number} && ip link add port{number} up master hub type veth peer name eth0 netns h{number} &&"
                f"{n} address add {NET}{number + 1}/24 dev eth0 && {n} link set lo up && {n} link set eth0 up && {n} route add 224.0.0.0/4 dev eth0"
            )
        return number

    def init(self, size, archive="archive"):
        """The archive is a folder, or with "server" a server on host 0. An earlier release needs None."""
        hosts = " ".join(f"{NET}{edge + 1}" for edge in range(size))
        place = (
            f"--archive tidecast://{NET}1:4436"
            if archive == "server"
            else f"--archive {Path(archive).resolve()}"
            if archive
            else ""
        )
        sh(
            f"{self.binary} init --dir fleet --backbone 10Gbit --slowest-line 10Mbit --fastest-line 50Mbit --interface eth0 {place} {hosts}"
        )
        if archive == "server":
            self.start_archive()

    def found(self, size, **more):
        self.init(size, **more)
        self.install(*range(size))
        self.start(*range(size))
        self.ready()

    def ready(self):
        self.must("status --wait 1m")

    def add(self, *edges):
        """Adds edges as docs/operators/edges.md says, and waits until they vote."""
        for edge in edges:
            self.must(f"add-edge {NET}{edge + 1}")
            self.install(edge)
            self.start(edge)
            self.ready()
        assert until(lambda: set(edges) <= self.voters(), 40), "the new edges got no votes"

    def voters(self):
        return set(self.status().get("voters", []))

    def start_archive(self):
        words = on(self.host(0)) + [self.binary, "archive", "--config", "fleet.archive/archive.toml"]
        self.server = sp.Popen(words, stdout=open("archive.log", "a"), stderr=sp.STDOUT)

    def install(self, *edges):
        for edge in edges:
            self.host(edge)
            shutil.copytree(f"fleet/edge-{edge}", f"host{edge}", dirs_exist_ok=True)
            config = Path(f"host{edge}/edge.toml")
            config.write_text(f"threads = 1\n{self.settings}\n{config.read_text()}")

    def start(self, *edges):
        for edge in edges:
            words = [*self.prefix.get(edge, []), self.binary, "edge", "--config", f"host{edge}/edge.toml"]
            self.edges[edge] = sp.Popen(on(edge) + words, stdout=open(f"edge{edge}.log", "a"), stderr=sp.STDOUT)

    def send(self, number, *edges):
        for edge in edges:
            self.edges[edge].send_signal(number)

    def kill(self, *edges, how=signal.SIGKILL):
        self.send(how, *edges)
        for edge in edges:
            self.edges.pop(edge).wait(40)

    def drop(self, host, *matches):
        """The host drops the packets that come in and fit any of these nftables matches."""
        rules = "".join(f"{match} drop\n" for match in matches)
        rules = f"table ip cut {{\n chain in {{\n type filter hook input priority 0\n {rules} }}\n}}\n"
        sp.run(on(host) + ["nft", "-f", "-"], input=rules, text=True, check=True)

    def admin(self, line, folder="fleet"):
        done = sp.run([self.binary, *shlex.split(line), "--fleet", folder], capture_output=True, text=True, timeout=150)
        done.text = (done.stdout + done.stderr).strip()
        return done

    def must(self, line, folder="fleet"):
        done = self.admin(line, folder)
        assert done.returncode == 0, f"`{line}` failed: {done.text}"
        return done.stdout

    def status(self, folder="fleet"):
        return json.loads(self.admin("status --json", folder).stdout or "{}")

    def http(self, edge, path):
        words = on(edge) + ["curl", "-s", "-m", "2", f"http://127.0.0.1:9433/{path}"]
        return sp.run(words, capture_output=True, text=True).stdout.strip()

    def title(self, name, size=300_000, options="", folder="fleet"):
        Path(name).write_bytes(random.Random(name).randbytes(int(size)))
        self.must(f"publish {name} --name {name} {options}", folder)

    def get(self, title, who=None, options="--unicast-only", edges=None, token=None, host=None):
        """Starts a console. With `edges`, its profile names only those."""
        out = f"out-{next(self.count)}"
        Path(f"{out}.token").write_text(token or self.must(f"token {who or out}"))
        profile = Path("fleet/console.toml").read_text()
        if edges is not None:
            profile = re.sub(
                r"(?ms)^edges = \[.*?\]$", "edges = " + json.dumps([f"{NET}{it + 1}:4433" for it in edges]), profile
            )
        Path(f"{out}.toml").write_text(profile)
        return Console(
            self, [title, "--profile", f"{out}.toml", "--token-file", f"{out}.token", *options.split()], out, host
        )

    def gateway(self, host, options=""):
        """Starts one in a home. Returns a function that asks it for a title, and gives 200 only for the right bytes."""
        words = [self.binary, "gateway", "--profile", "fleet/console.toml", *options.split()]
        sp.Popen(on(self.host(host)) + words, stdout=open("gateway.log", "a"), stderr=sp.STDOUT)

        def ask(title, token=None):
            header = ["-H", f"Authorization: Bearer {token.strip()}"] if token else []
            words = [
                "curl",
                "-s",
                "-m",
                "15",
                "-o",
                "body",
                "-w",
                "%{http_code}",
                *header,
                f"http://127.0.0.1:4480/{title}",
            ]
            code = int(sp.run(on(host) + words, capture_output=True, text=True).stdout)
            return (
                "cut short" if title and code == 200 and Path("body").read_bytes() != Path(title).read_bytes() else code
            )

        assert until(lambda: ask(""), 20), "the gateway did not start"
        return ask


def run(case):
    """`case(fleet)` returns whether it saw the bug, and the line to print."""
    if not os.environ.get("KNOWN_FOLDER"):
        status = 2
        try:
            with tempfile.TemporaryDirectory(prefix="tidecast-case-") as folder:
                env = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
                os.mkdir(work := f"{folder}/work")
                env.update(
                    KNOWN_FOLDER=work,
                    HOME=work,
                    TMPDIR=work,
                    XDG_CACHE_HOME=f"{work}/cache",
                    NO_COLOR="1",
                    PYTHONWARNINGS="ignore",
                )
                words = "timeout -s KILL 280 unshare --net --mount --pid --fork --kill-child --mount-proc".split()
                status = sp.run(
                    [*words, sys.executable, "-B", *map(os.path.abspath, sys.argv[:2]), *sys.argv[2:]], env=env
                ).returncode
        except Exception as error:
            print("The set-up failed:", repr(error))
        sys.exit({10: 0, 11: 1}.get(status, 2))
    try:
        sh(f"mount -t tmpfs -o size=1400m,mode=755 none {os.environ['KNOWN_FOLDER']}")
        os.chdir(os.environ["KNOWN_FOLDER"])
        is_bug, line = case(Fleet(sys.argv[1]))
        status, line = (11, f"BUG: {line}") if is_bug else (10, f"OK: {line}")
    except BaseException as error:
        traceback.print_exc()
        status, line = 2, f"The set-up failed: {getattr(error, 'stderr', None) or error}"
    if logs := os.environ.get("KEEP_LOGS"):
        sh(f"mkdir -p {logs} && cp *.log {logs}", check=False)
    print(line, flush=True)
    os._exit(status)
