"""Shared by the Python scripts beside it. They need root.

Importing it moves the script into private network, mount and process namespaces, which vanish with it.
Every machine is a network namespace on one bridge, and all files are on a private tmpfs."""

import os
import subprocess
import sys
import tempfile
import time
import traceback

if not os.environ.get("ACCESS_INSIDE"):
    if len(sys.argv) < 2 or not os.access(sys.argv[1], os.X_OK):
        print(f"usage, as root: {sys.argv[0]} PATH_OF_TIDECAST")
        sys.exit(2)
    with tempfile.TemporaryDirectory() as folder:
        inner = subprocess.run(
            [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-B",
                "-u",
                os.path.abspath(sys.argv[0]),
                os.path.abspath(sys.argv[1]),
                *sys.argv[2:],
            ],
            env=os.environ | {"ACCESS_INSIDE": folder},
        )
    sys.exit({40: 0, 41: 1}.get(inner.returncode, 2))


def finish(code, words):
    print(words, flush=True)
    os._exit(40 + code)


def void(why):
    finish(2, f"The set-up failed: {why}")


def bug(words):
    finish(1, words)


def good(words):
    finish(0, words)


sys.excepthook = lambda *error: (traceback.print_exception(*error), void(repr(error[1])))
for variable in [it for it in os.environ if it.lower().endswith("_proxy")]:
    del os.environ[variable]
T, W, CONTROL, NET = sys.argv[1], os.environ["ACCESS_INSIDE"], os.environ.get("CONTROL") == "1", "192.0.2."
now, began = time.monotonic, time.monotonic()


def inside(on):
    return ["ip", "netns", "exec", on] if on else []


def attempt(command, on=None, limit=150):
    return subprocess.run([*inside(on), "sh", "-ec", command], capture_output=True, text=True, timeout=limit)


def sh(command, on=None):
    done = attempt(command, on)
    if done.returncode:
        void(f"{command}: {done.stdout[-400:]} {done.stderr[-600:]}".replace("\n", " "))
    return done.stdout


def spawn(on, command, log):
    return subprocess.Popen(
        [*inside(on), "sh", "-c", f"exec {command}"], stdout=open(log, "a"), stderr=subprocess.STDOUT
    )


def until(test, limit):
    end = now() + limit
    while not (outcome := test()) and now() < end:
        time.sleep(0.1)
    return outcome


def host(number, multicast=True):
    """A machine with the address 192.0.2.NUMBER."""
    name = f"h{number}"
    sh(
        f"ip netns add {name}; ip link add port{number} type veth peer name eth0 netns {name}; ip link set port{number} master hub up"
    )
    if not multicast:
        sh(f"ip link set port{number} type bridge_slave mcast_flood off")
    sh(
        f"ip link set lo up; ip address add {NET}{number}/24 dev eth0; ip link set eth0 up; ip route add default via {NET}254",
        name,
    )
    return name


sh(f"mount -t tmpfs -o size=1400M none {W}; mount -t tmpfs none /run; mkdir /run/netns")
os.chdir(W)
os.environ["HOME"] = W
sh(
    f"ip link set lo up; ip link add hub type bridge mcast_snooping 0; ip link set hub address 02:00:00:00:00:fe up; ip address add {NET}254/24 dev hub"
)


class Fleet:
    """Edge N is at 192.0.2.(N + 1)."""

    def __init__(self, count=1, options="--slowest-line 10Mbit --fastest-line 50Mbit"):
        self.edges = {}
        addresses = " ".join(f"{NET}{n + 1}" for n in range(count))
        sh(f"{T} init --dir fleet --backbone 10Gbit --interface eth0 {options} {addresses}")
        for n in range(count):
            host(n + 1)
            self.start(n)
        self.ready()

    def start(self, n):
        self.edges[n] = spawn(f"h{n + 1}", f"{T} edge --config fleet/edge-{n}/edge.toml", f"edge{n}.log")

    def kill(self, n):
        self.edges[n].kill()
        self.edges[n].wait()

    def ready(self):
        sh(f"{T} status --fleet fleet --wait 60s")

    def publish(self, name, kib, options=""):
        sh(f"head -c {kib}K /dev/urandom >{name}; {T} publish --fleet fleet {name} --name {name} {options}")

    def token(self, console, options=""):
        sh(f"{T} token --fleet fleet {console} {options} >{console}.token")
        return f"{console}.token"

    def name_repeaters(self, *addresses, lines=("10Mbit", "50Mbit")):
        with open("map.toml", "w") as out:
            print(
                f'slowest_line = "{lines[0]}"\nfastest_line = "{lines[1]}"\n[[link]]\nname = "backbone"\nrate = "10Gbit"',
                file=out,
            )
            print(f"repeaters = {list(addresses)}", file=out)
        sh(f"{T} network set --fleet fleet map.toml")


class Get:
    count = 0

    def __init__(self, on, name, token, options="", profile="fleet/console.toml"):
        Get.count += 1
        self.name, self.path, self.log, self.began = name, f"copy{Get.count}", f"get{Get.count}.log", now()
        who = f"--profile {profile} --token-file {token}" if token else ""
        self.process = spawn(on, f"{T} get {who} {name} -o {self.path} {options}", self.log)

    def wait(self, limit):
        until(lambda: self.process.poll() is not None, limit)
        return self.process.poll()

    def said(self):
        return open(self.log).read().strip()

    def last_words(self):
        return " / ".join(self.said().splitlines()[-2:])
