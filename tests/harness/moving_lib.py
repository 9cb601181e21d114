"""Shared code for the cases on backup, recovery and changing a fleet.

Each case runs as root in network, mount and process namespaces of its own, on a tmpfs. Edges
listen on 127.0.0.x. Each is installed as docs/operators/installing.md says: its folder is copied to
a place that stands for its host, and its data_dir is elsewhere.
"""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from collections import namedtuple
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
Result = namedtuple("Result", "code out text")
BEGAN = time.time()


class SetupFailed(Exception):
    pass


def say(text):
    print(f"[{time.time() - BEGAN:5.1f}] {text}", flush=True)


def need(condition, what):
    if not condition:
        raise SetupFailed(what)


def until(test, seconds, pause=0.3):
    """The first true value of test(), or a false one once the time is up."""
    end = time.time() + seconds
    while not (value := test()) and time.time() < end:
        time.sleep(pause)
    return value


def sh(*words):
    subprocess.run([str(word) for word in words], check=True)


def as_user(user):
    return {} if user is None else {"user": user, "group": user, "extra_groups": []}


def last_line(result):
    return (result.text.strip().splitlines() or [""])[-1]


def main(case):
    """Runs case(lab), which returns whether it saw the bug, and what it saw."""
    if "MOVING_FOLDER" not in os.environ:
        code = 2
        try:
            with tempfile.TemporaryDirectory(prefix="moving-", dir="/tmp") as folder:
                env = {
                    key: value
                    for key, value in os.environ.items()
                    if "proxy" not in key.lower() and not key.startswith("AWS_")
                }
                env.update(MOVING_FOLDER=folder, HOME=folder, TMPDIR=folder)
                code = subprocess.run(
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
                    env=env,
                ).returncode
                code = {10: 0, 11: 1}.get(code, 2)
        except Exception as error:
            print(f"The set-up failed: {error!r}")
        sys.exit(code)
    try:
        is_bug, seen = case(Lab(Path(os.environ["MOVING_FOLDER"]), sys.argv[1]))
        print(("BUG: " if is_bug else "OK: ") + seen, flush=True)
        os._exit(11 if is_bug else 10)
    except BaseException as error:
        traceback.print_exc()
        print(f"The set-up failed: {error!r}", flush=True)
        os._exit(2)


class Lab:
    def __init__(self, root, program):
        sh("ip", "link", "set", "lo", "up", "multicast", "on")
        sh("ip", "route", "add", "224.0.0.0/4", "dev", "lo")
        sh("mount", "-t", "tmpfs", "-o", "size=1g,mode=755", "tmpfs", root)
        os.chdir(root)
        os.umask(0o022)
        # Any user can run the program from here.
        self.program = str(root / "tidecast")
        Path(self.program).touch()
        sh("mount", "--bind", "-o", "ro", program, self.program)
        self.root, self.edges, self.downloads = root, {}, 0
        self.wrappers = {}

    @staticmethod
    def host(number):
        return f"127.0.0.{10 + number}"

    def spawn(self, *words, user=None):
        return subprocess.Popen(
            [self.program, *map(str, words)],
            stdin=subprocess.DEVNULL,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            **as_user(user),
        )

    def finish(self, process, quiet=False, timeout=120):
        out, errors = process.communicate(timeout=timeout)
        result = Result(process.returncode, out, (out + errors).replace(f"{self.root}/", ""))
        if not quiet:
            say(f"tidecast {' '.join(process.args[1:])} -> exit {result.code}".replace(f"{self.root}/", ""))
            for line in result.text.strip().splitlines():
                print("          " + line, flush=True)
        return result

    def run(self, *words, user=None, quiet=False, timeout=120):
        return self.finish(self.spawn(*words, user=user), quiet, timeout)

    def must(self, *words, **options):
        result = self.run(*words, **options)
        need(result.code == 0, f"tidecast {words[0]} exited {result.code}: {result.text}")
        return result

    def init(self, hosts, *options, user=None, folder="fleet"):
        hosts = [self.host(n) for n in range(hosts)] if isinstance(hosts, int) else hosts
        return self.must(
            "init",
            "--dir",
            folder,
            "--backbone",
            "1Gbit",
            "--fastest-line",
            "100Mbit",
            *options,
            *hosts,
            user=user,
            quiet=True,
        )

    def install(self, *numbers, fleet="fleet", user=None):
        for n in numbers:
            host = self.root / f"host-{n}"
            (host / "data").mkdir(parents=True, exist_ok=True)
            sh("cp", "-rT", f"{fleet}/edge-{n}", host / "edge")
            config = host / "edge/edge.toml"
            text = re.sub(r"(?m)^threads = .*\n", "", config.read_text())
            config.write_text(re.sub(r"(?m)^data_dir = .*", f'data_dir = "{host}/data"\nthreads = 1', text))
            if user is not None:
                sh("chown", "-R", f"{user}:{user}", host)

    def start(self, *numbers, user=None, env=None, program=None):
        for n in numbers:
            log = open(f"edge-{n}.log", "a")
            self.edges[n] = subprocess.Popen(
                [*self.wrappers.get(n, []), program or self.program, "edge", "--config", f"host-{n}/edge/edge.toml"],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=env,
                **as_user(user),
            )

    def stop(self, *numbers, how=signal.SIGKILL):
        stopping = [self.edges.pop(n) for n in numbers or list(self.edges)]
        for edge in stopping:
            edge.send_signal(how)
        for edge in stopping:
            edge.wait(30)

    def bring_up(self, *numbers, fleet="fleet", user=None):
        self.install(*numbers, fleet=fleet, user=user)
        self.start(*numbers, user=user)
        need(self.is_ready(fleet, 40), "the fleet did not become ready")

    def reinstall_in_turn(self, *numbers, fleet="fleet", user=None):
        for n in numbers:
            self.stop(n, how=signal.SIGTERM)
            self.bring_up(n, fleet=fleet, user=user)

    def is_ready(self, fleet="fleet", seconds=30):
        return self.run("status", "--fleet", fleet, "--wait", f"{seconds}s", quiet=True).code == 0

    def status(self, fleet="fleet", user=None):
        return json.loads(self.run("status", "--fleet", fleet, "--json", quiet=True, user=user).out)

    def can_serve(self, seconds, fleet="fleet"):
        return until(lambda: self.status(fleet)["can_serve"], seconds)

    def publish(self, name, fleet="fleet", size=300_000):
        if not Path(f"{name}.bin").exists():
            Path(f"{name}.bin").write_bytes(os.urandom(size))
        return self.must("publish", "--fleet", fleet, f"{name}.bin", "--name", name, "--unchecked", quiet=True)

    def gets(self, name, fleet="fleet", console="player", quiet=True):
        """Whether a console can download the right bytes of a title."""
        self.downloads += 1
        copy = Path(f"copy-{self.downloads}")
        result = self.run(
            "get",
            "--fleet",
            fleet,
            "--console",
            console,
            "--unicast-only",
            "--timeout",
            "8s",
            name,
            "-o",
            copy,
            quiet=quiet,
        )
        return result.code == 0 and copy.read_bytes() == Path(f"{name}.bin").read_bytes()

    def repeat_list(self, times):
        """Has an edge of 0.5 store the same 16,000 long identities so many times."""
        write_list("list", 16_000, width=120)
        history = Path("host-0/data/history")
        size, jobs = history.stat().st_size, []
        for _ in range(times):
            size += 16_000 * 125
            jobs.append(self.spawn("revoke", "--fleet", "fleet", "--literal", "--file", "list"))
            need(until(lambda: history.stat().st_size >= size, 90), "a list was not taken")
        for job in jobs:
            self.finish(job, quiet=True, timeout=300)

    def back_up(self, *folders):
        """Takes a snapshot. The edges are paused for the moment that this takes."""
        until(lambda: all(len(title["held_by"]) == len(self.edges) for title in self.status()["titles"]), 10)
        Path("backup").mkdir(exist_ok=True)
        for edge in self.edges.values():
            edge.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        sh("cp", "-a", *folders, "backup")
        for edge in self.edges.values():
            edge.send_signal(signal.SIGCONT)

    def restore(self, *folders):
        for folder in folders:
            shutil.rmtree(folder, ignore_errors=True)
            sh("cp", "-a", f"backup/{folder}", folder)

    def await_port(self, port):
        def is_open():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", port)) == 0

        need(until(is_open, 30, 0.1), f"nothing listens on port {port}")

    def bucket(self, port=9000):
        """Starts MinIO with the bucket `history`, and points every later process at it."""
        Path("minio/history").mkdir(parents=True)
        os.environ.update(
            AWS_ACCESS_KEY_ID="tester",
            AWS_SECRET_ACCESS_KEY="tester-secret",
            AWS_REGION="us-east-1",
            AWS_ENDPOINT_URL=f"http://127.0.0.1:{port}",
        )
        env = dict(
            os.environ,
            MINIO_ROOT_USER="tester",
            MINIO_ROOT_PASSWORD="tester-secret",
            MINIO_BROWSER="off",
            MINIO_UPDATE="off",
            GOMAXPROCS="2",
        )
        log = open("minio.log", "a")
        server = subprocess.Popen(
            ["minio", "server", "--address", f"127.0.0.1:{port}", self.root / "minio"],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            env=env,
        )
        self.await_port(port)
        time.sleep(2)
        return server


# A little over the least that an edge needs. It has room for 24,194 revoked consoles.
LIMITED = ["prlimit", f"--as={(260 + 40 * len(os.sched_getaffinity(0))) << 20}"]


def write_list(name, count, *more, width=8):
    Path(name).write_text("".join(f"{it}\n" for it in [*more, *(f"{name}-{n:0{width}}" for n in range(count))]))


def log_end(n):
    return Path(f"edge-{n}.log").read_text().strip().splitlines()[-1]
