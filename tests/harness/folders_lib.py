"""Shared by the scripts beside it. They need root, for namespaces and mounts.

`main(body)` enters new network, mount and PID namespaces, goes to a tmpfs of its own, starts a fleet
of one edge there, and calls `body`, which ends with `bug` or `fine`.
"""

import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
MB = 1 << 20
T = None
UP = None
# The simulated network of `up` carries each byte over the loopback twice.
CROSSINGS = 2


class Verdict(BaseException):
    pass


def bug(text):
    raise Verdict(1, "BUG: " + text)


def fine(text):
    raise Verdict(0, "OK: " + text)


def need(holds, text):
    if not holds:
        raise Verdict(2, "SET-UP FAILED: " + str(text))


def sh(*command):
    done = subprocess.run([str(it) for it in command], capture_output=True, text=True, timeout=120)
    need(done.returncode == 0, f"{command} gave {done.returncode}: {' '.join(done.stderr.split())[-400:]}")
    return done.stdout


def noise(seed, size):
    source = random.Random(str(seed))
    return b"".join(source.randbytes(min(MB, size - at)) for at in range(0, size, MB))


def write(folder, tree):
    """A tree maps a path to bytes, to (bytes, mode), to a link's target, or to a folder's mode."""
    Path(folder).mkdir(parents=True, exist_ok=True)
    for name, what in tree.items():
        path = Path(folder, name)
        path.parent.mkdir(parents=True, exist_ok=True)
        if isinstance(what, int):
            path.mkdir(exist_ok=True)
            path.chmod(what)
        elif isinstance(what, str):
            path.symlink_to(what)
        else:
            data, mode = what if isinstance(what, tuple) else (what, None)
            path.write_bytes(data)
            if mode is not None:
                path.chmod(mode)


def differences(folder, tree):
    """The paths of the tree whose bytes, target or kind the folder does not have."""

    def is_right(path, what):
        if isinstance(what, int):
            return path.is_dir()
        if isinstance(what, str):
            return path.is_symlink() and os.readlink(path) == what
        return path.is_file() and path.read_bytes() == (what[0] if isinstance(what, tuple) else what)

    wrong = []
    for name, what in tree.items():
        try:
            if not is_right(Path(folder, name), what):
                wrong.append(name)
        except OSError:
            wrong.append(name)
    return wrong


def admin(*words):
    return sh(T, *words, "--fleet", "fleet")


def publish(name, tree, *options):
    write("source", tree)
    out = admin("publish", "source", "--name", name, "--spool", "spool", *options)
    shutil.rmtree("source")
    return out


def start_get(name, folder, *options, user=None, before=(), profile="console.toml", token="token"):
    command = [*before, T, "get", name, "-o", str(folder), "--profile", profile, "--token-file", token, *options]
    who = {} if user is None else dict(user=user, group=user, extra_groups=[4000])
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **who)


def end(process, limit=100):
    """Returns the exit status and the last words."""
    try:
        out = process.communicate(timeout=limit)[0]
    except subprocess.TimeoutExpired:
        process.kill()
        out = process.communicate()[0] + f"\nIt had not ended after {limit} s."
    return process.returncode, " ".join(" ".join(out.strip().splitlines()[-4:]).split())[-330:]


def get(name, folder, *options, **how):
    code, words = end(start_get(name, folder, *options, **how))
    print(f"get {name} -o {folder} {' '.join(options)}: exit {code}: {words}", flush=True)
    return code, words


def fetched(words):
    """The bytes that `get` says came by multicast and by unicast."""
    found = re.search(r"([\d.]+) (\w+) came by multicast and ([\d.]+) (\w+) by unicast", words)
    need(found, f"get did not say what it fetched: {words}")
    unit = {"B": 1, "kB": 1e3, "MB": 1e6, "GB": 1e9}
    return round(float(found[1]) * unit[found[2]] + float(found[3]) * unit[found[4]])


def install(name, folder, tree, *options, **how):
    code, words = get(name, folder, *options, **how)
    need(code == 0 and not differences(folder, tree), f"{name} was not installed: {words}")


def mount(source, place, *options):
    Path(place).mkdir(parents=True, exist_ok=True)
    sh("mount", *options, source, place)


def start_fleet(folder="fleet", profile="console.toml", token="token"):
    up = subprocess.Popen(
        [T, "up", "--edges", "1", "--dir", folder],
        stdout=open(folder + ".log", "a"),
        stderr=subprocess.STDOUT,
        start_new_session=True,
    )
    for _ in range(200):
        if subprocess.run([T, "status", "--fleet", folder], capture_output=True).returncode == 0:
            break
        time.sleep(0.2)
    else:
        need(False, "the fleet did not start")
    Path(profile).write_bytes(Path(folder, "console.toml").read_bytes())
    Path(token).write_text(sh(T, "token", "--fleet", folder, "player-1"))
    return up


def restart_fleet():
    global UP
    UP = start_fleet()


def main(body):
    global T
    try:
        need(len(sys.argv) >= 2, "give the path of tidecast")
        program = os.path.realpath(sys.argv[1])
        if "FOLDERS_WORK" not in os.environ:
            work = tempfile.mkdtemp(prefix="folders-")
            try:
                env = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
                command = [
                    "unshare",
                    "--net",
                    "--mount",
                    "--pid",
                    "--fork",
                    "--kill-child",
                    "--mount-proc",
                    sys.executable,
                    os.path.abspath(sys.argv[0]),
                    program,
                    *sys.argv[2:],
                ]
                code = subprocess.run(command, env={**env, "FOLDERS_WORK": work}).returncode
            finally:
                os.rmdir(work)
            os._exit({10: 0, 11: 1}.get(code, 2))
        work = os.environ["FOLDERS_WORK"]
        os.umask(0o022)
        sh("ip", "link", "set", "lo", "up")
        sh("mount", "-t", "tmpfs", "-o", "mode=1777,size=4g", "work", work)
        os.chdir(work)
        Path("spool").mkdir()
        os.environ.update(HOME=work, TMPDIR=work, XDG_CACHE_HOME=work + "/cache")
        # So that every user can run it, wherever it is.
        T = work + "/tidecast"
        Path(T).touch()
        sh("mount", "--bind", program, T)
        restart_fleet()
        body()
        need(False, "there was no verdict")
    except Verdict as verdict:
        code, text = verdict.args
    except BaseException as error:
        traceback.print_exc()
        code, text = 2, f"SET-UP FAILED: {error!r}"
    print(text, flush=True)
    os._exit(code + 10 if "FOLDERS_WORK" in os.environ else code)
