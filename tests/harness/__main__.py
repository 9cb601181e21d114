"""Plays one script, as the first process of the namespaces that tests/run has made. Its folder becomes a tmpfs."""

import os
import runpy
import sys
import traceback
from pathlib import Path

from harness import SetUpFailed, Verdict, give_up, sh

# A crash or a failure of `unshare` can't be taken for either.
FINE, BUG, GAVE_UP = 10, 11, 12


def core_ticks():
    """The idle ticks of our cores, and all their ticks."""
    ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    rows = [list(map(int, row[1:9])) for row in rows if row[0] in ours]
    return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))


def cpu_seconds():
    """What the processes of this namespace have used, with their children that have ended."""
    stats = sh("cat /proc/[0-9]*/stat", check=False).splitlines()
    return sum(int(ticks) for it in stats for ticks in it.rsplit(")")[-1].split()[11:15]) / os.sysconf("SC_CLK_TCK")


def play(script):
    assert os.getpid() == 1, "use tests/run"
    folder = os.getcwd()
    os.umask(0o022)
    sh("mount", "-t", "tmpfs", "-o", "size=4g,mode=755", "tmpfs", folder)
    os.chdir(folder)
    sh("ip link set lo up")
    for name in [it for it in os.environ if it.lower().endswith("_proxy") or it.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(HOME=folder, TMPDIR=folder, XDG_CACHE_HOME=f"{folder}/cache")
    os.environ.update(NO_COLOR="1", TIDECAST_PRODUCT="game")
    runpy.run_path(script, run_name="__main__")
    give_up("the script gave no verdict")


before = core_ticks()
try:
    play(sys.argv[1])
except Verdict as verdict:
    is_bug, seen = verdict.args
    status, words = (BUG, f"BUG: {seen}") if is_bug else (FINE, f"OK: {seen}")
except BaseException as error:
    traceback.print_exc()
    status, words = GAVE_UP if isinstance(error, SetUpFailed) else 2, f"The set-up failed: {error!r}"
if logs := os.environ.get("KEEP_LOGS"):
    sh(f"mkdir -p {logs} && cp *.log {logs}", check=False)
idle, whole = (now - then for now, then in zip(core_ticks(), before))
print(f"It used {cpu_seconds():.0f} s of CPU, and the cores were {100 * idle / max(whole, 1):.0f}% idle.")
print(words, flush=True)
# Other threads and processes end with this one.
os._exit(status)
