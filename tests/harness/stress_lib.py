"""A fleet of real edges, each on a host of its own: private network namespaces around a bridge with no link out.

`run(case)` moves the script into private network, mount and process namespaces. Run it as root.
Edge N is at 192.0.2.(N+1). The script itself, as the operator and the consoles, is at 192.0.2.99.
"""

import json
import os
import random
import shlex
import shutil
import signal
import subprocess as sp
import sys
import tempfile
import time
import traceback
from pathlib import Path

NET = "192.0.2."
CONTROL = os.environ.get("CONTROL") == "1"
START = time.time()


def sh(line, check=True, **more):
    return sp.run(line, shell=True, check=check, capture_output=True, text=True, **more)


def until(test, seconds, gap=0.1):
    end = time.time() + seconds
    while time.time() < end:
        if found := test():
            return found
        time.sleep(gap)
    return None


def ended(process, seconds):
    """The exit status, or None if it still runs after so long."""
    try:
        return process.wait(seconds)
    except sp.TimeoutExpired:
        return None


def write_list(name, count, length=16):
    """A file of so many identities, each of this length."""
    Path(name).write_text("".join(f"{name}-{nth:0{length - len(name) - 1}}\n" for nth in range(count)))


class Fleet:
    def __init__(self, binary):
        self.binary, self.edges, self.hosts, self.count = binary, {}, set(), 0
        self.environment = {}
        sh(
            "mkdir -p /run/netns; mount -t tmpfs none /run/netns; mount --make-rshared /; ip link set lo up;"
            f"ip link add hub up type bridge mcast_snooping 0; ip address add {NET}99/24 dev hub; ip route add default dev hub"
        )

    def host(self, number):
        """Makes the machine at 192.0.2.(number+1)."""
        if number not in self.hosts:
            self.hosts.add(number)
            n = f"ip -n h{number}"
            sh(
                f"ip netns add h{number} && ip link add port{number} up master hub type veth peer name eth0 netns h{number} &&"
                f"{n} address add {NET}{number + 1}/24 dev eth0 && {n} link set lo up && {n} link set eth0 up && {n} route add 224.0.0.0/4 dev eth0"
            )

    def on(self, number):
        return [] if number is None else ["ip", "netns", "exec", f"h{number}"]

    def init(self, size, options="", sites=None, settings="", lines=("10Mbit", "50Mbit")):
        """Makes the fleet's folder. The archive is the folder store/archive."""
        hosts = " ".join(f"{NET}{edge + 1}" + (f"@{sites[edge]}" if sites else "") for edge in range(size))
        sh("mkdir store")
        place = Path("store/archive").resolve()
        sh(
            f"{self.binary} init --dir fleet --backbone 10Gbit --slowest-line {lines[0]} --fastest-line {lines[1]} "
            f"--interface eth0 --archive {place} {options} {hosts}"
        )
        numbers = sorted(int(folder.name[5:]) for folder in Path("fleet").glob("edge-*"))
        for edge in numbers:
            self.install(edge, settings)
        return numbers

    def found(self, size, **more):
        self.start(*self.init(size, **more))
        self.must("status --wait 1m")

    def install(self, edge, settings=""):
        self.host(edge)
        shutil.copytree(f"fleet/edge-{edge}", f"host{edge}", dirs_exist_ok=True)
        config = Path(f"host{edge}/edge.toml")
        config.write_text(f"threads = 1\n{settings}\n{config.read_text()}")

    def start(self, *edges):
        for edge in edges:
            words = [*self.environment.get(edge, []), self.binary, "edge", "--config", f"host{edge}/edge.toml"]
            log = open(f"edge{edge}.log", "a")
            self.edges[edge] = sp.Popen(self.on(edge) + words, stdout=log, stderr=log)

    def memory(self, edge):
        """The edge's address space and resident memory in MiB, or None if it has ended."""
        if self.edges[edge].poll() is None:
            fields = dict(
                line.split(":") for line in Path(f"/proc/{self.edges[edge].pid}/status").read_text().splitlines()
            )
            return tuple(int(fields.get(key, "0").split()[0]) >> 10 for key in ("VmSize", "VmRSS"))

    def drop(self, host, sources):
        """The host stops hearing these others."""
        addresses = ", ".join(f"{NET}{other + 1}" for other in sources)
        rules = f"table ip cut {{\n chain in {{\n type filter hook input priority 0\n ip saddr {{ {addresses} }} drop\n }}\n}}\n"
        sp.run(self.on(host) + ["nft", "-f", "-"], input=rules, text=True, check=True)

    def cut(self, these, those):
        """Breaks every path between two sets of hosts."""
        for one in these:
            self.drop(one, those)
        for one in those:
            self.drop(one, these)

    def signal(self, number, *edges):
        for edge in edges:
            self.edges[edge].send_signal(number)

    def kill(self, *edges):
        self.signal(signal.SIGKILL, *edges)
        for edge in edges:
            self.edges[edge].wait()

    def admin(self, line, folder="fleet"):
        return sp.run([self.binary, *shlex.split(line), "--fleet", folder], capture_output=True, text=True, timeout=170)

    def must(self, line, **more):
        done = self.admin(line, **more)
        assert done.returncode == 0, f"`{line}` failed: {done.stdout}{done.stderr}"
        return done.stdout

    def status(self):
        return json.loads(self.admin("status --json").stdout or "{}")

    def leader(self):
        found = until(lambda: (lambda id: None if id is None else [id])(self.status().get("leader")), 20)
        assert found, "no leader"
        return found[0]

    def http(self, edge, path):
        words = self.on(edge) + ["curl", "-s", "-m", "1", f"http://127.0.0.1:9433/{path}"]
        return sp.run(words, capture_output=True, text=True).stdout.strip()

    def health(self, edge):
        return self.http(edge, "health")

    def serves(self, edge):
        return self.health(edge).startswith("serving")

    def title(self, name, size, options=""):
        Path(name).write_bytes(random.Random(name).randbytes(int(size)))
        self.must(f"publish {name} --name {name} --unchecked {options}")

    def build(self, name, options=""):
        """Publishes a folder whose file `version` holds the build's name."""
        Path(name).mkdir()
        Path(name, "version").write_text(name)
        Path(name, "data").write_bytes(random.Random(name).randbytes(100_000))
        self.must(f"publish {name} --name {name} --unchecked {options}")

    def get(self, title, who=None, options="", first=None, token=None):
        """Starts a console. With `first`, its profile names only that edge."""
        self.count += 1
        who, out, profile = who or f"console-{self.count}", f"out-{self.count}", "fleet/console.toml"
        Path(f"{out}.token").write_text(token or self.must(f"token {who}"))
        if first is not None:
            lines = Path(profile).read_text().splitlines()
            profile = f"{out}.toml"
            Path(profile).write_text(
                "\n".join(
                    f'edges = ["{NET}{first + 1}:4433"]' if line.startswith("edges =") else line for line in lines
                )
                + "\n"
            )
        words = [
            self.binary,
            "get",
            title,
            "-o",
            out,
            "--profile",
            profile,
            "--token-file",
            f"{out}.token",
            *options.split(),
        ]
        process = sp.Popen(words, stdout=open(f"{out}.log", "a"), stderr=sp.STDOUT)
        process.out, process.said = Path(out), lambda: Path(f"{out}.log").read_text().strip()
        return process


def run(case):
    """`case(fleet)` returns whether the product behaved, and the line to print."""
    if not os.environ.get("INSIDE"):
        try:
            environment = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
            words = "unshare --net --mount --pid --fork --kill-child --mount-proc".split()
            arguments = [os.path.abspath(sys.argv[0]), os.path.abspath(sys.argv[1]), *sys.argv[2:]]
            folder = tempfile.mkdtemp(prefix="tidecast-case-")
            try:
                status = sp.run(
                    words + [sys.executable, "-B", *arguments],
                    cwd=folder,
                    env={**environment, "INSIDE": "1", "HOME": folder},
                ).returncode
            finally:
                print("kept", folder, file=sys.stderr) if os.environ.get("KEEP") else shutil.rmtree(
                    folder, ignore_errors=True
                )
        except Exception as error:
            print("set-up failed:", error)
            status = 2
        sys.exit({10: 0, 11: 1}.get(status, 2))
    try:
        behaved, line = case(Fleet(sys.argv[1]))
    except Exception as error:
        traceback.print_exc()
        print("set-up failed:", getattr(error, "stderr", None) or error, flush=True)
        os._exit(2)
    print(line, flush=True)
    os._exit(10 if behaved else 11)
