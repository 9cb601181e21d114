"""A fleet, relays, nginx caches, gateways and homes, each a network namespace on one private bridge.

Needs root, iproute2, nftables, curl and (for caches) nginx. Everything vanishes when the script ends, but KEEP_LOGS=FOLDER keeps the logs.
Edges are 192.0.2.1 and up, relays and caches 192.0.2.130 and up, homes 192.0.2.200 and up.
"""

import atexit
import ctypes
import http.client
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

CONTROL = os.environ.get("CONTROL") == "1"
if not os.environ.get("CONNECTORS_INSIDE"):
    env = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
    env.update(CONNECTORS_INSIDE="1", PYTHONDONTWRITEBYTECODE="1", PYTHONUNBUFFERED="1")
    if len(sys.argv) < 2:
        print("usage: %s TIDECAST" % sys.argv[0])
        sys.exit(2)
    os.execvpe(
        "unshare",
        [
            "unshare",
            "--net",
            "--mount",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
            sys.executable,
            os.path.abspath(sys.argv[0]),
            os.path.abspath(sys.argv[1]),
            *sys.argv[2:],
        ],
        env,
    )

T, W, PROCESSES, MOUNTS = sys.argv[1], tempfile.mkdtemp(prefix="connectors"), [], []
subprocess.run(["mount", "-t", "tmpfs", "none", W])
MOUNTS.append(W)
os.chmod(W, 0o755)
os.chdir(W)
os.environ["HOME"] = W


@atexit.register
def _clean():
    threading.excepthook = lambda _: None
    for process in PROCESSES:
        if process.poll() is None:
            try:
                os.killpg(process.pid, signal.SIGKILL)
            except ProcessLookupError:
                pass
    time.sleep(0.3)
    if os.environ.get("KEEP_LOGS"):
        os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True)
        subprocess.run("cp *.log %s" % os.environ["KEEP_LOGS"], shell=True)
    os.chdir("/")
    for mount in reversed(MOUNTS):
        subprocess.run(["umount", "-l", mount], stderr=subprocess.DEVNULL)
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


HUB = os.open("/proc/self/ns/net", os.O_RDONLY)


def sh(command, on=None, check=True):
    argv = (["ip", "netns", "exec", on] if on else ["nsenter", f"--net=/proc/1/fd/{HUB}"]) + ["bash", "-c", command]
    done = subprocess.run(argv, capture_output=True, text=True)
    if check and done.returncode:
        give_up("%s: %s" % (command, (done.stdout + done.stderr)[-1500:]))
    return done.stdout


def spawn(on, argv, log, env=None):
    process = subprocess.Popen(
        ["ip", "netns", "exec", on, *argv],
        stdout=open(log, "a"),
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
    return "192.0.2.%d" % n


def v6(n):
    return "2001:db8::%d" % n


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
    open("map.toml", "w").write(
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
    temps = "".join(f"{it}_temp_path {W}/{name}-data/{it};" for it in "client_body proxy fastcgi uwsgi scgi".split())
    os.makedirs(f"{name}-data")
    open(f"{name}/main.conf", "w").write(
        f"user root; daemon off; pid {W}/{name}/pid; error_log stderr warn; events {{}}\n"
        f"http {{ access_log off; {temps} include {W}/{name}/nginx.conf; }}\n"
    )


class Get:
    """`tidecast get`, with the times at which its partial file was written to."""

    count = 0

    def __init__(self, on, name, options="--unicast-only", identity=None, token=None):
        Get.count += 1
        self.path, self.identity = f"got{Get.count}", identity or f"console{Get.count}"
        open(self.path + ".token", "w").write(token or admin(f"token {self.identity}"))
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

    def silence(self, since):
        """Its longest time with neither a block nor a refusal, from `since` on. Retry times that an edge named don't count."""
        news = [(at, 0) for at in self.writes]
        for at, line in self.events("event=Refused"):
            named = re.search(r"retry_after: Some\(([\d.]+)s", line)
            news.append((at, float(named[1]) if named else 0))
        news = [(since, 0)] + sorted(it for it in news if it[0] > since) + [(self.ended or time.time(), 0)]
        return max(after - at - excused for (at, excused), (after, _) in zip(news, news[1:]))

    def unicast_bytes(self):
        number, unit = re.search(r"([\d.]+) (\w?)B by unicast", self.log()).groups()
        return float(number) * 1000 ** " kMG".index(unit or " ")

    def percent(self):
        return int((re.findall(r"^ *(\d+)% of", self.log(), re.M) or [0])[-1])

    def log(self):
        return open(self.path + ".log").read()

    def events(self, pattern):
        """The times and lines of its log that match."""
        import datetime

        found = re.findall(r"^(\d{4}-\S+)Z +(.*(?:%s).*)$" % pattern, self.log(), re.M)
        return [(datetime.datetime.fromisoformat(at + "+00:00").timestamp(), line) for at, line in found]

    def stop(self):
        if self.process.poll() is None:
            self.process.kill()
        self.process.wait()
        sh(f"rm -f {self.path} {self.path}.partial {self.path}.resume {self.path}.rows")


def _ticks():
    rows = [line.split() for line in open("/proc/stat")]
    rows = [list(map(int, row[1:9])) for row in rows if row[0] in {"cpu%d" % core for core in os.sched_getaffinity(0)}]
    return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))


_START = _ticks()


def verdict(is_broken, figure):
    idle, whole = (now - then for now, then in zip(_ticks(), _START))
    print("The cores were %.0f%% idle." % (100 * idle / whole))
    print(figure)
    sys.exit(1 if is_broken else 0)


BEGAN = time.time()


def say(*words):
    print("[%5.1f s]" % (time.time() - BEGAN), *words)


def enter_home(name="home", n=200, line="100mbit"):
    """Moves the script into a new home, where a gateway and its clients run. Commands still run at the operator's."""
    host(name, n)
    if line:
        sh(f"tc qdisc add dev p-{name} root tbf rate {line} burst 64kb latency 50ms")
    if ctypes.CDLL(None).setns(os.open(f"/run/netns/{name}", os.O_RDONLY), 0):
        give_up("can't enter the home")


def write(path, text):
    with open(path + ".new", "w") as file:
        file.write(text)
    os.rename(path + ".new", path)


def token(words="home"):
    return admin("token " + words).strip()


def publish(name, size, options=""):
    data = os.urandom(size)
    with open("source-" + name, "wb") as file:
        file.write(data)
    admin(f"publish source-{name} --name {name} {options}")
    os.remove("source-" + name)
    return data


def disk(path, options):
    os.makedirs(path, exist_ok=True)
    sh(f"mount -t tmpfs -o {options} none {path}")
    MOUNTS.append(os.path.abspath(path))


def gateway(options="--token-file token", port=4480, store="store", on="home"):
    if not os.path.exists("token"):
        write("token", token())
    process = spawn(
        on,
        [
            T,
            "gateway",
            "--profile",
            "fleet/console.toml",
            "--store",
            store,
            "--listen",
            f"127.0.0.1:{port}",
            *options.split(),
        ],
        f"gateway{port}.log",
    )
    until(lambda: Fetch("", port=port).wait().status == 200, 15, "the gateway to start")
    return process


class Fetch:
    """One HTTP request on a thread of its own, with its status, its body and its longest silence."""

    def __init__(self, name, headers={}, span=None, method="GET", port=4480, rate=None, timeout=120):
        self.status, self.body, self.is_cut, self.longest, self.ended, self.headers = 0, bytearray(), False, 0, None, {}
        self.began = self.heard = time.time()
        self.span, self.rate, self.stopped, self.first = span, rate, False, None
        if span:
            headers = dict(headers, Range="bytes=%d-%d" % (span[0], span[1] - 1))
        self.thread = threading.Thread(target=self._run, args=(name, headers, method, port, timeout), daemon=True)
        self.thread.start()

    def _hear(self):
        self.longest, self.heard = max(self.longest, time.time() - self.heard), time.time()

    def _run(self, name, headers, method, port, timeout):
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
        try:
            connection.request(method, "/" + name, headers=headers)
            response = connection.getresponse()
            self.status, self.headers, self.head_at = response.status, response.headers, time.time() - self.began
            while not self.stopped and (piece := response.read1(1 << 16 if self.rate else 1 << 20)):
                self._hear()
                self.body += piece
                self.first = self.first or time.time() - self.began
                if self.rate:
                    time.sleep(len(piece) / self.rate)
                    self.heard = time.time()
            self.is_cut = (
                not self.stopped and method == "GET" and len(self.body) < int(response.headers.get("Content-Length", 0))
            )
        except (OSError, http.client.HTTPException):
            self.is_cut = True
        self._hear()
        connection.close()
        self.ended = time.time()

    def wait(self, seconds=None):
        self.thread.join(seconds)
        return self

    def silence(self):
        return self.longest if self.ended else max(self.longest, time.time() - self.heard)

    def is_good(self):
        return self.status in (200, 206) and not self.is_cut

    def is_right(self, data):
        start, body = self.span[0] if self.span and self.status == 206 else 0, bytes(self.body)
        return self.status not in (200, 206) or body == data[start : start + len(body)]

    def __str__(self):
        what = f"{len(self.body)} bytes" if self.status in (0, 200, 206) else self.body.decode().strip()
        return f"{self.status} {what}{', cut short' if self.is_cut else ''}, in {(self.ended or time.time()) - self.began:.1f} s"


def login_service(options="", name="login"):
    """Has the fleet trust a new key, and returns a function that signs tokens with it. It needs PyJWT."""
    import warnings

    import jwt
    from cryptography.hazmat.primitives import serialization
    from cryptography.hazmat.primitives.asymmetric import ec

    warnings.simplefilter("ignore")
    key = ec.generate_private_key(ec.SECP256R1())
    write(
        f"{name}.pem",
        key.public_key()
        .public_bytes(serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo)
        .decode(),
    )
    admin(f"token-key add {name}.pem {options}")

    def sign(sub="p7", life=3600, starts_in=-5, **claims):
        now = int(time.time())
        return jwt.encode(
            {"sub": sub, "aud": "tidecast", "nbf": now + starts_in, "exp": now + life, **claims}, key, "ES256"
        )

    return sign


def sniff(port, take, multicast=True):
    """Calls take(time, source, destination, protocol, source port, payload) for each IP packet at a host's port of the bridge.

    The time is the kernel's, since on a busy machine the script reads packets seconds late.
    """
    import socket
    import struct

    tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    tap.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)
    tap.setsockopt(socket.SOL_SOCKET, 35, 1)  # SO_TIMESTAMPNS
    if not multicast:
        # A filter that drops a frame if the first byte of its destination is odd.
        steps = [(0x30, 0, 0, 0), (0x45, 0, 1, 1), (0x06, 0, 0, 0), (0x06, 0, 0, 1 << 17)]
        program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in steps))
        tap.setsockopt(socket.SOL_SOCKET, 26, struct.pack("HP", len(steps), ctypes.addressof(program)))
    tap.bind((f"p-{port}", 3))

    def run():
        while True:
            frame, [(_, _, stamp)], _, _ = tap.recvmsg(1 << 17, 64)
            seconds, nanoseconds = struct.unpack("ll", stamp)
            ip = frame[14:]
            if frame[12:14] == b"\x08\x00":
                family, ends, protocol, rest = socket.AF_INET, (ip[12:16], ip[16:20]), ip[9], ip[(ip[0] & 15) * 4 :]
            elif frame[12:14] == b"\x86\xdd":
                family, ends, protocol, rest = socket.AF_INET6, (ip[8:24], ip[24:40]), ip[6], ip[40:]
            else:
                continue
            if protocol in (6, 17):
                take(
                    seconds + nanoseconds / 1e9,
                    *(socket.inet_ntop(family, it) for it in ends),
                    protocol,
                    struct.unpack("!H", rest[:2])[0],
                    rest[8:],
                )

    threading.Thread(target=run, daemon=True).start()


def without_multicast(name):
    sh(
        f"nft 'table bridge homes {{ chain to-{name} {{ type filter hook forward priority 0; oifname p-{name} udp dport 4434 drop; }}; }}'"
    )
    return name


def start_repeater(name, options=""):
    return spawn(
        name,
        [T, "repeater", "--upstream", "eth0", "--serve", "192.0.2.0/24,2001:db8::/64", *options.split()],
        f"{name}.log",
    )


class Bans:
    """One console for each way to be locked out, and one, "spared", that is not. Each has a title of its own name. It needs PyJWT."""

    KINDS = ["revoked", "expired", "past-grace", "key-removed", "withdrawn", "put-off", "spared"]

    def __init__(self, size):
        for kind in self.KINDS:
            title(kind, size)
        self.plain, self.graced = (
            login_service("--platform plain", "plain"),
            login_service("--platform graced --grace 10s", "graced"),
        )
        self.doomed = login_service("--platform doomed", "doomed")
        self.fingerprint = next(line for line in admin("token-key list").splitlines() if "doomed" in line).split()[0]

    def tokens(self, seconds):
        """The bans fall in so many seconds."""
        self.due = int(time.time()) + seconds
        special = {
            "expired": self.plain("expired", exp=self.due),
            "past-grace": self.graced("past-grace", exp=self.due - 10),
            "key-removed": self.doomed("key-removed"),
        }
        return {kind: special.get(kind) or self.plain(kind) for kind in self.KINDS}

    def impose(self):
        leader = EDGES[status()["leader"]] if os.environ.get("FAULT") == "election" else None
        if time.time() > self.due:
            give_up("the consoles were not ready in time")
        time.sleep(self.due - time.time())
        if leader:
            leader.kill()
        commands = [
            "revoke plain/revoked",
            f"token-key remove {self.fingerprint}",
            "withdraw withdrawn",
            "reschedule put-off --release-in 10h",
        ]
        running = [
            subprocess.Popen(
                [T, *it.split(), "--fleet", "fleet"], stdout=open("bans.log", "a"), stderr=subprocess.STDOUT
            )
            for it in commands
        ]
        if any(it.wait() for it in running):
            give_up("a ban failed: " + open("bans.log").read())


def socket_on(name, family):
    """A UDP socket on another machine."""
    import socket

    made = []

    def make():
        if not ctypes.CDLL(None).setns(os.open(f"/run/netns/{name}", os.O_RDONLY), 0):
            made.append(socket.socket(family, socket.SOCK_DGRAM))

    thread = threading.Thread(target=make)
    thread.start()
    thread.join()
    made[0].setsockopt(socket.SOL_SOCKET, 33, 8 << 20)
    return made[0]


class Front:
    """A proxy on port 2268 of a repeater's machine, with the real repeater behind it. `down` passes each datagram on to a console."""

    def __init__(self, name, address):
        import socket

        start_repeater(name, "--port 2269")
        self.name, self.address, self.family = name, address, socket.AF_INET6 if ":" in address else socket.AF_INET
        self.socket = socket_on(name, self.family)
        self.socket.bind((address, 2268))
        self.down = self.socket.sendto
        threading.Thread(target=self._run, daemon=True).start()

    def _run(self):
        import select

        backs, consoles = {}, {}
        while True:
            for ready in select.select([self.socket, *consoles], [], [])[0]:
                datagram, sender = ready.recvfrom(9999)
                if ready is not self.socket:
                    self.down(datagram, consoles[ready])
                    continue
                if sender not in backs:
                    backs[sender] = socket_on(self.name, self.family)
                    consoles[backs[sender]] = sender
                backs[sender].sendto(datagram, (self.address, 2269))
