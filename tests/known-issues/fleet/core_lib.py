"""A fleet of real edges, each on a host of its own: private network namespaces around a bridge with no link out.

Importing this and calling `run(case)` moves the script into private network, mount and process namespaces.
Edge N is at 192.0.2.(N+1). The script itself, as the operator and the consoles, is at 192.0.2.99. Run as root.
"""

import json
import os
import random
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


def say(*words):
    print(f"[{time.time() - START:6.1f}]", *words, flush=True)


def sh(line, check=True, **more):
    return sp.run(line, shell=True, check=check, capture_output=True, text=True, **more)


def until(test, seconds, gap=0.1):
    end = time.time() + seconds
    while time.time() < end:
        if found := test():
            return found
        time.sleep(gap)
    return None


class Fleet:
    def __init__(self, binary):
        self.binary, self.edges, self.hosts, self.count = binary, {}, set(), 0
        sh(
            "mkdir -p /run/netns; mount -t tmpfs none /run/netns; mount -t tmpfs none /dev/shm; mount --make-rshared /; ip link set lo up;"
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

    def found(self, size, settings="", prepare=lambda edge: None, lines="--slowest-line 10Mbit --fastest-line 50Mbit"):
        hosts = " ".join(f"{NET}{edge + 1}" for edge in range(size))
        sh(f"{self.binary} init --dir fleet --backbone 10Gbit {lines} --interface eth0 {hosts}")
        for edge in range(size):
            self.install(edge, settings)
            prepare(edge)
        self.start(*range(size))
        self.must("status --wait 1m")

    def install(self, edge, settings=""):
        self.host(edge)
        shutil.copytree(f"fleet/edge-{edge}", f"host{edge}", dirs_exist_ok=True)
        config = Path(f"host{edge}/edge.toml")
        config.write_text(f"threads = 1\n{settings}\n{config.read_text()}")

    def start(self, *edges):
        for edge in edges:
            words = [self.binary, "edge", "--config", f"host{edge}/edge.toml"]
            with open(f"edge{edge}.log", "a") as log:
                self.edges[edge] = sp.Popen(self.on(edge) + words, stdout=log, stderr=log)

    def signal(self, number, *edges):
        for edge in edges:
            self.edges[edge].send_signal(number)

    def kill(self, *edges):
        self.signal(signal.SIGKILL, *edges)
        for edge in edges:
            self.edges[edge].wait()

    def stop(self, *edges):
        self.signal(signal.SIGTERM, *edges)
        for edge in edges:
            self.edges[edge].wait(30)

    def begin(self, line, host=None, folder="fleet"):
        words = self.on(host) + [self.binary, *line.split(), "--fleet", folder]
        return sp.Popen(words, stdout=sp.PIPE, stderr=sp.STDOUT, text=True)

    def admin(self, line, host=None, folder="fleet"):
        words = self.on(host) + [self.binary, *line.split(), "--fleet", folder]
        return sp.run(words, capture_output=True, text=True, timeout=170, check=False)

    def must(self, line, **more):
        done = self.admin(line, **more)
        assert done.returncode == 0, f"`{line}` failed: {done.stdout}{done.stderr}"
        return done.stdout

    def status(self):
        return json.loads(self.admin("status --json").stdout or "{}")

    def leader(self):
        found = until(lambda: [edge for edge in [self.status().get("leader")] if edge is not None], 20)
        assert found, "no leader"
        return found[0]

    def http(self, edge, path):
        return sp.run(
            self.on(edge) + ["curl", "-s", "-m", "1", f"http://127.0.0.1:9433/{path}"],
            capture_output=True,
            text=True,
            check=False,
        ).stdout.strip()

    def health(self, edge):
        return self.http(edge, "health")

    def metric(self, edge, name):
        lines = [line for line in self.http(edge, "metrics").splitlines() if line.startswith(f"tidecast_{name} ")]
        return float(lines[0].split()[1]) if lines else None

    def title(self, name, size, options="", wait=True):
        Path(name).write_bytes(random.Random(name).randbytes(int(size)))
        self.must(f"publish {name} --name {name} {options}")
        if wait:
            self.must("status --wait 1m")

    def copies(self, edge):
        return sorted(Path(f"host{edge}/data/objects/v1").glob("*"))

    def faulty_disk(self, edge):
        """Puts an edge's `data_dir` on the file system of core_disk.c, which needs cc and libfuse3's headers."""
        if not Path("core_disk").exists():
            sh(f"cc -O2 -o core_disk {Path(__file__).with_name('core_disk.c')} -I/usr/include/fuse3 -lfuse3 -lpthread")
        sh(
            f"mkdir -p disk{edge} faults{edge} host{edge}/data && ./core_disk disk{edge} faults{edge} host{edge}/data >/dev/null 2>&1"
        )

    def fault(self, edge, name, value=0):
        """Switches on a fault of core_disk.c, or with None, off."""
        path = Path(f"faults{edge}/{name}")
        path.unlink(missing_ok=True) if value is None else path.write_text(str(value))

    def drop(self, host, sources):
        """The host neither hears nor reaches these others."""
        addresses = ", ".join(f"{NET}{other + 1}" for other in sources)
        rules = f"table ip cut {{\n chain in {{\n type filter hook input priority 0\n ip saddr {{ {addresses} }} drop\n }}\n}}\n"
        sp.run(self.on(host) + ["nft", "-f", "-"], input=rules, text=True, check=True)

    def cut(self, these, those):
        """Breaks every path between two sets of hosts."""
        for one in these:
            self.drop(one, those)
        for one in those:
            self.drop(one, these)

    def heal(self):
        for host in self.hosts:
            sp.run(self.on(host) + ["nft", "flush", "ruleset"], check=True)

    def get(self, title, who=None, options="", first=None, host=None, out=None):
        """Starts a console. With `first`, its profile names only that edge."""
        self.count += 1
        who, out, profile = who or f"console-{self.count}", out or f"out-{self.count}", "fleet/console.toml"
        Path(f"{out}.token").write_text(self.must(f"token {who}"))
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
        with open(f"{out}.log", "a") as log:
            process = sp.Popen(self.on(host) + words, stdout=log, stderr=sp.STDOUT)
        process.out, process.said = out, lambda: Path(f"{out}.log").read_text().strip()
        return process


def ended(process, seconds):
    """The exit status, or None if it still runs after so long."""
    try:
        return process.wait(seconds)
    except sp.TimeoutExpired:
        return None


def run(case):
    """`case(fleet)` returns whether the product behaved, and the figure to print."""
    if not os.environ.get("INSIDE"):
        environment = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
        folder = tempfile.mkdtemp(prefix="tidecast-case-")
        words = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        arguments = [os.path.abspath(sys.argv[0]), os.path.abspath(sys.argv[1]), *sys.argv[2:]]
        try:
            status = sp.run(
                words + [sys.executable, "-B", *arguments],
                cwd=folder,
                env={**environment, "INSIDE": "1", "HOME": folder},
                check=False,
            ).returncode
        finally:
            print("kept", folder, file=sys.stderr) if os.environ.get("KEEP") else shutil.rmtree(
                folder, ignore_errors=True
            )
        sys.exit(status)
    try:
        behaved, figure = case(Fleet(sys.argv[1]))
    except Exception as error:  # noqa: BLE001 - any failure of set-up is exit 2
        traceback.print_exc()
        print("set-up failed:", getattr(error, "stderr", None) or error, flush=True)
        os._exit(2)
    print(figure, flush=True)
    os._exit(0 if behaved else 1)
