"""A fleet, relays, nginx caches and homes, each a network namespace on one private bridge.

Needs root, iproute2, nftables, curl and (for caches) nginx. Everything vanishes when the script ends, but KEEP_LOGS=FOLDER keeps the logs.
Edges are 192.0.2.1 and up, relays and caches 192.0.2.130 and up, homes 192.0.2.200 and up.
"""

import atexit
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
if not os.environ.get("RELAYS_INSIDE"):
    env = dict(os.environ, RELAYS_INSIDE="1", PYTHONDONTWRITEBYTECODE="1", PYTHONUNBUFFERED="1")
    if len(sys.argv) < 2:
        print(f"usage: {sys.argv[0]} TIDECAST")
        sys.exit(2)
    isolate = Path(__file__).with_name("isolate")
    os.execve(isolate, [isolate, sys.executable, *map(os.path.abspath, sys.argv[:2]), *sys.argv[2:]], env)

T, W, PROCESSES = sys.argv[1], tempfile.mkdtemp(prefix="clients2-"), []
os.chmod(W, 0o755)
os.chdir(W)
os.environ["HOME"] = W


@atexit.register
def _clean():
    for process in PROCESSES:
        if process.poll() is None:
            try:
                os.killpg(process.pid, signal.SIGKILL)
            except ProcessLookupError:
                pass
    time.sleep(0.3)
    if os.environ.get("KEEP_LOGS"):
        os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True)
        subprocess.run("cp *.log {}".format(os.environ["KEEP_LOGS"]), shell=True, check=False)
    os.chdir("/")
    shutil.rmtree(W, ignore_errors=True)


def give_up(why):
    print("set-up failed:", why)
    sys.exit(2)


def _crash(kind, error, trace):
    sys.__excepthook__(kind, error, trace)
    _clean()
    os._exit(2)


sys.excepthook = _crash
signal.signal(signal.SIGALRM, lambda *_: give_up("it took too long"))
signal.alarm(900)


def sh(command, on=None, check=True):
    argv = (["ip", "netns", "exec", on] if on else []) + ["bash", "-c", command]
    done = subprocess.run(argv, capture_output=True, text=True, check=False)
    if check and done.returncode:
        give_up(f"{command}: {(done.stdout + done.stderr)[-1500:]}")
    return done.stdout


def spawn(on, argv, log, env=None):
    process = subprocess.Popen(
        ["ip", "netns", "exec", on, *argv],
        stdout=os.open(log, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644),
        stderr=subprocess.STDOUT,
        start_new_session=True,
        env=dict(os.environ, NO_COLOR="1", **(env or {})),
    )
    PROCESSES.append(process)
    return process


def until(test, seconds, what=None):
    end = time.time() + seconds
    while time.time() < end:
        if test():
            return True
        time.sleep(0.2)
    return give_up("waited in vain for " + what) if what else False


sh(
    "mkdir -p /run/netns; mount -t tmpfs none /run/netns; mount --make-rshared /run/netns; ip link set lo up;"
    "ip link add hub up type bridge mcast_snooping 0; ip address add 192.0.2.99/24 dev hub;"
    "ip address add 2001:db8::99/64 dev hub nodad; ip route add default dev hub"
)


def v4(n):
    return f"192.0.2.{n}"


def v6(n):
    return f"2001:db8::{n}"


def host(name, n, ipv4=True, ipv6=False):
    sh(
        f"ip netns add {name}; ip link add p-{name} up master hub type veth peer name eth0 netns {name};"
        f"ip -n {name} link set lo up; ip -n {name} link set eth0 up"
    )
    if ipv4:
        sh(f"ip -n {name} address add {v4(n)}/24 dev eth0; ip -n {name} route add 224.0.0.0/4 dev eth0")
    if ipv6:
        sh(f"ip -n {name} address add {v6(n)}/64 dev eth0 nodad")
    return name


def admin(command, check=True):
    return sh(f"{T} {command} --fleet fleet", check=check)


def status():
    return json.loads(admin("status --json", check=False) or "{}")


def relay_status(name):
    return next((it for it in status().get("relays", []) if it["name"] == name), {})


def relay_table():
    return "\n".join(re.findall(r"^RELAY .*(?:\n.+)*", admin("status", check=False), re.MULTILINE))


def sent(name):
    return int(sh("cat /sys/class/net/eth0/statistics/tx_bytes", on=name))


EDGES, LINES, ENTRIES = {}, [], {}


def start_edge(e):
    EDGES[e] = spawn(f"edge{e}", [T, "edge", "--config", f"edge{e}/edge.toml"], f"edge{e}.log")


def fleet(edges=3, dual=False, slowest="25Mbit", fastest="100Mbit", options="", setting=""):
    hosts = " ".join(v4(e + 1) + ("+" + v6(e + 1) if dual else "") for e in range(edges))
    sh(
        f"{T} init --dir fleet --backbone 10Gbit --slowest-line {slowest} --fastest-line {fastest} --interface eth0 {options} {hosts}"
    )
    LINES[:] = slowest, fastest
    for e in range(edges):
        host(f"edge{e}", e + 1, ipv6=dual)
        sh(f"cp -r fleet/edge-{e} edge{e}; sed -i '1i threads = 2' edge{e}/edge.toml")
        if setting:
            sh(f"sed -i '1i {setting}' edge{e}/edge.toml")
        start_edge(e)
    admin("status --wait 1m")


def set_map(street="5Gbit", more=""):
    Path("map.toml").write_text(
        f'''slowest_line = "{LINES[0]}"\nfastest_line = "{LINES[1]}"
[[link]]\nname = "backbone"\nrate = "10Gbit"
[[link]]\nname = "north"\nparent = "backbone"\nrate = "10Gbit"\nprefixes = ["192.0.2.128/25", "2001:db8::100/120"]
[[link]]\nname = "street"\nparent = "north"\nrate = "{street}"\nprefixes = ["192.0.2.192/26", "2001:db8::200/120"]
{more}\n'''
        + "\n".join(ENTRIES.values())
    )
    admin("network set map.toml")


def title(name, size, options="", file=None):
    file = file or name
    if not os.path.exists(file):
        sh(f"head -c {size} /dev/urandom >{file}")
    admin(f"publish {file} --name '{name}' {options}")
    return sh(f"b3sum --no-names {file}", check=False).strip()


def relay(name, n, link="north", rate="1Gbit", size="2GB", dual=False):
    host(name, n, ipv6=dual)
    six = f"--ipv6-address '[{v6(n)}]:4433'" if dual else ""
    ENTRIES[name] = admin(
        f"init-relay {name} --link {link} --address {v4(n)}:4433 {six} --rate {rate} --size {size} --out {name}"
    )
    sh(f"sed -i '1i threads = 1' {name}/relay.toml")


def start_relay(name, log="tidecast=info"):
    return spawn(name, [T, "relay", "--config", f"{name}/relay.toml", "--log", log], f"{name}.log")


def cache(name, n, origin, link="street", rate="1Gbit", dual=False):
    host(name, n, ipv6=dual)
    six = f"--ipv6-address '[{v6(n)}]:443'" if dual else ""
    ENTRIES[name] = sh(
        f"{T} init-cache {name} --origin {origin}/relay.toml --link {link} --address {v4(n)}:443 {six} --rate {rate}"
        f" --size 2GB --out {name} --data-dir {W}/{name}-data --install-dir {W}/{name}"
    )
    temps = "".join(
        f"{it}_temp_path {W}/{name}-data/{it};" for it in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    )
    os.makedirs(f"{name}-data")
    Path(f"{name}/main.conf").write_text(
        f"user root; daemon off; pid {W}/{name}/pid; error_log stderr warn; events {{}}\n"
        f"http {{ access_log off; {temps} include {W}/{name}/nginx.conf; }}\n"
    )


def start_cache(name, env=None):
    return spawn(name, ["nginx", "-e", "stderr", "-c", f"{W}/{name}/main.conf"], f"{name}.log", env)


def serves(*names, titles=1):
    def test():
        relays = {it["name"]: it for it in status().get("relays", [])}
        return all(len(relays.get(name, {}).get("titles", [])) >= titles for name in names)

    until(test, 90, f"{names} to serve")


def block_udp_upstream(first=200, last=254):
    """As a home's router would: UDP leaves the console with no error, and never arrives."""
    for e in EDGES:
        sh(
            f"nft 'table inet wall {{ chain in {{ type filter hook input priority 0; ip saddr {v4(first)}-{v4(last)} meta l4proto udp drop;"
            f" ip6 saddr {v6(first)}-{v6(last)} meta l4proto udp drop; }}; }}'",
            on=f"edge{e}",
        )


class Get:
    """`tidecast get`, with the times at which its partial file was written to."""

    count = 0

    def __init__(self, on, name, options="--unicast-only", identity=None, token=None):
        Get.count += 1
        self.path, self.identity = f"got{Get.count}", identity or f"console{Get.count}"
        Path(self.path + ".token").write_text(token or admin(f"token {self.identity}"))
        self.began, self.writes, self.ended = time.time(), [], None
        self.process = spawn(
            on,
            [
                T,
                "get",
                name,
                "-o",
                self.path,
                "--profile",
                "fleet/console.toml",
                "--token-file",
                self.path + ".token",
                "--log",
                "tidecast=info,tidecast_receiver=debug,tidecast_console=debug",
                *options.split(),
            ],
            self.path + ".log",
        )
        threading.Thread(target=self._watch, daemon=True).start()

    def _watch(self):
        last = 0
        while self.process.poll() is None:
            try:
                found = os.stat(self.path + ".partial")
                if found.st_blocks and found.st_mtime_ns != last:
                    last = found.st_mtime_ns
                    self.writes.append(time.time())
            except OSError:
                pass
            time.sleep(0.04)
        self.ended = time.time()

    def gap(self, since):
        """Its longest time without a block, from `since` on."""
        times = [since] + [it for it in self.writes if it > since] + [self.ended or time.time()]
        return max(b - a for a, b in itertools.pairwise(times))

    def silence(self, since):
        """Its longest time with neither a block nor a refusal, from `since` on. Retry times that an edge named don't count."""
        news = [(at, 0) for at in self.writes]
        for at, line in self.events("event=Refused"):
            named = re.search(r"retry_after: Some\(([\d.]+)s", line)
            news.append((at, float(named[1]) if named else 0))
        news = [(since, 0)] + sorted(it for it in news if it[0] > since) + [(self.ended or time.time(), 0)]
        return max(after - at - excused for (at, excused), (after, _) in itertools.pairwise(news))

    def log(self):
        return Path(self.path + ".log").read_text()

    def events(self, pattern):
        """The times and lines of its log that match."""
        import datetime

        found = re.findall(rf"^(\d{{4}}-\S+)Z +(.*(?:{pattern}).*)$", self.log(), re.MULTILINE)
        return [(datetime.datetime.fromisoformat(at + "+00:00").timestamp(), line) for at, line in found]

    def stop(self):
        if self.process.poll() is None:
            self.process.kill()
        self.process.wait()
        sh(f"rm -f {self.path} {self.path}.partial {self.path}.resume {self.path}.rows")


def _ticks():
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    rows = [list(map(int, row[1:9])) for row in rows if row[0] in {f"cpu{core}" for core in os.sched_getaffinity(0)}]
    return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))


_START = _ticks()


def verdict(is_broken, figure):
    idle, whole = (now - then for now, then in zip(_ticks(), _START))
    print("The cores were %.0f%% idle." % (100 * idle / whole))
    print(figure)
    sys.exit(1 if is_broken else 0)


def credential(key_file):
    """What a relay with this key shows to edges in place of a token."""
    with open("credential.txt", "w") as file:
        file.write("tidecast relay credential 1")
    to_hex = "od -An -v -tx1 | tr -d ' \\n'"
    key = sh(f"openssl pkey -in {key_file} -pubout -outform DER | tail -c 32 | {to_hex}")
    return f"relay-1:{key}:" + sh(f"openssl pkeyutl -sign -rawin -inkey {key_file} -in credential.txt | {to_hex}")


def metric(edge, name):
    text = sh(
        f"curl -s http://$(sed -n 's/^metrics[a-z_]* = \"\\(.*\\)\"/\\1/p' edge{edge}/edge.toml)/metrics",
        on=f"edge{edge}",
    )
    return sum(map(float, re.findall(rf"^tidecast_{name}(?:{{.*}})? (\S+)$", text, re.MULTILINE)))
