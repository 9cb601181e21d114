"""Fleets of any release on the loopback of a private network namespace. It needs root and iproute2.

Edge N is 127.0.0.(N + 2), and runs from its own folder `host-N`. TIDECAST_0_1 to TIDECAST_0_4 name the earlier programs.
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

CONTROL = os.environ.get("CONTROL") == "1"


def main(case, seconds=175):
    """Runs `case(lab)`, which returns whether the bug showed, and what it saw."""
    if len(sys.argv) < 2:
        print(sys.modules["__main__"].__doc__)
        sys.exit(2)
    if os.getpid() != 1:
        env = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
        with tempfile.TemporaryDirectory() as folder:
            inside = [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-B",
            ]
            words = [os.path.abspath(sys.argv[0]), os.path.abspath(sys.argv[1]), *sys.argv[2:]]
            env |= dict(LAB=folder, HOME=folder, XDG_CACHE_HOME=f"{folder}/cache", TMPDIR=folder)
            code = sp.run(["timeout", "-s", "KILL", str(seconds), *inside, *words], env=env).returncode
        if code not in (0, 11, 12):
            print("The set-up failed, or ran out of time")
        sys.exit({0: 0, 11: 1}.get(code, 2))
    try:
        broken, seen = case(Lab())
    except BaseException:
        traceback.print_exc()
        print("The set-up failed", flush=True)
        os._exit(12)
    print(seen, flush=True)
    os._exit(11 if broken else 0)


def address(edge):
    return f"127.0.0.{edge + 2}"


def release(version):
    return os.environ[f"TIDECAST_{version.replace('.', '_')}"]


def until(test, seconds):
    end = time.time() + seconds
    while not (passed := test()) and time.time() < end:
        time.sleep(0.2)
    return passed


class Lab:
    def __init__(self):
        folder = os.environ["LAB"]
        sp.run(
            f"mount -t tmpfs none {folder} && mount -t tmpfs none /dev/shm && ip link set lo multicast on up"
            " && ip route add 232.0.0.0/8 dev lo",
            shell=True,
            check=True,
        )
        os.chdir(folder)
        self.new = self.program = sys.argv[1]
        self.edges, self.began, self.serial = {}, time.time(), iter(range(10**9))

    def run(self, line, program=None, timeout=120):
        """One command. `said` is its last line."""
        done = sp.run(
            [program or self.program, *shlex.split(line)],
            stdin=sp.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        done.all = done.stdout + done.stderr
        done.said = (
            ((done.stderr or done.stdout) if done.returncode else (done.stdout or done.stderr)).strip().split("\n")[-1]
        )
        return done

    def must(self, line, fleet="fleet", program=None):
        done = self.run(f"{line} --fleet {fleet}" if fleet else line, program)
        assert not done.returncode, f"`{line}` failed: {done.all}"
        return done.stdout

    def spawn(self, line, log, program=None):
        with open(log, "a") as file:
            return sp.Popen([program or self.program, *shlex.split(line)], stdin=sp.DEVNULL, stdout=file, stderr=file)

    def status(self, fleet="fleet"):
        return json.loads(self.run(f"status --json --fleet {fleet}").stdout)

    def fleet(self, size, version=None, options="", hosts=None):
        self.program = release(version) if version else self.new
        hosts = hosts or " ".join(map(address, range(size)))
        self.must(
            f"init --dir fleet --backbone 1Gbit --slowest-line 10Mbit --fastest-line 50Mbit --interface lo {options} {hosts}",
            None,
        )
        self.install(*range(size))
        self.start(*range(size))
        self.ready()

    def ready(self):
        self.must("status --wait 60s")

    def install(self, *edges):
        for edge in edges:
            shutil.copytree(f"fleet/edge-{edge}", f"host-{edge}", dirs_exist_ok=True)
            config = Path(f"host-{edge}/edge.toml")
            config.write_text(f"threads = 1\n{config.read_text()}")

    def start(self, *edges, program=None):
        for edge in edges:
            self.edges[edge] = self.spawn(f"edge --config host-{edge}/edge.toml", f"edge-{edge}.log", program)

    def stop(self, *edges, how=signal.SIGTERM):
        for edge in edges:
            self.edges[edge].send_signal(how)
        for edge in edges:
            self.edges.pop(edge).wait()

    def kill(self, *edges):
        self.stop(*edges, how=signal.SIGKILL)

    def migrate(self, logs, options=""):
        """Step 3 of the changelog, with copies of these edges' logs."""
        for edge in logs:
            shutil.copy(f"host-{edge}/data/fleet-log.redb", f"{edge}.redb")
        return self.run(
            f"migrate --fleet fleet --archive archive {options} " + " ".join(f"{edge}.redb" for edge in logs), self.new
        )

    def cut(self):
        """No packet passes between the first three edges any more. It needs nftables."""
        edges = f"{address(0)}-{address(2)}"
        rules = f"table ip cut {{\n chain inputs {{\n type filter hook input priority 0;\n ip saddr {edges} ip daddr {edges} drop\n }}\n}}\n"
        sp.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def resume(self):
        """Runs the old program's `restore` until the fleet serves."""
        assert until(lambda: not self.run("list --fleet fleet").returncode, 40), "the old fleet did not start"
        self.run("restore --fleet fleet")
        self.must("restore --resume")
        assert until(lambda: not self.run("status --fleet fleet").returncode, 40), "the old fleet does not serve"

    def restore(self):
        self.stop(0)
        shutil.rmtree("host-0/data")
        shutil.copytree("backup", "host-0/data")
        self.start(0)
        self.resume()

    def file(self, name, size):
        Path(f"{name}.bin").write_bytes(random.Random(name).randbytes(size))
        return f"{name}.bin"

    def publish(self, name, size=300_000, options="", fleet="fleet"):
        return self.must(f"publish {self.file(name, size)} --name {name} {options}", fleet)

    def token(self, who):
        if not Path(f"{who}.token").exists():
            Path(f"{who}.token").write_text(self.must(f"token {who}"))
        return f"{who}.token"

    def get(self, who, title, options="--timeout 6s", program=None):
        """`whole` says whether it made a true copy."""
        copy = Path(f"copy{next(self.serial)}")
        done = self.run(
            f"get --profile fleet/console.toml --token-file {self.token(who)} {title} -o {copy} {options}", program
        )
        done.whole = not done.returncode and copy.read_bytes() == Path(f"{title}.bin").read_bytes()
        copy.unlink(missing_ok=True)
        return done
