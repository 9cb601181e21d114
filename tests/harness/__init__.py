"""What every script needs: its verdict, commands and waiting.

Wherever a function takes a command's words, it also takes them as one line.
"""

import os
import random
import subprocess
import time
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
PROGRAM = os.environ["TIDECAST"]
ROOT = Path(__file__).resolve().parents[2]
MB = 1 << 20
BEGAN = time.time()


class Verdict(BaseException):
    """It ends the script, with whether it saw its bug and what it saw."""


class SetUpFailed(Exception):
    """Something other than the bug went wrong."""


def verdict(is_bug, seen):
    raise Verdict(bool(is_bug), seen)


def bug(seen):
    verdict(True, seen)


def fine(seen):
    verdict(False, seen)


def give_up(why):
    raise SetUpFailed(why)


def need(holds, why):
    if not holds:
        give_up(why)


def say(*words):
    print(f"[{time.time() - BEGAN:5.1f}]", *words)


def until(test, seconds, pause=0.2):
    """The first true value of test(), or a false one once the time is up."""
    end = time.time() + seconds
    while not (value := test()) and (left := end - time.time()) > 0:
        time.sleep(min(pause, left))
    return value


def wait_for(test, seconds, what):
    need(until(test, seconds), f"waited {seconds} s for {what}")


def inside(host):
    """The words that run a command on a host of the bridge, or with None on the operator's machine."""
    return ["ip", "netns", "exec", host] if host else []


def sh(*words, on=None, check=True):
    """Returns what the command printed. One line goes to the shell."""
    command = ["bash", "-ec", *words] if len(words) == 1 else list(map(str, words))
    done = subprocess.run([*inside(on), *command], capture_output=True, text=True, timeout=120, check=False)
    need(not check or done.returncode == 0, f"{words} gave {done.returncode}: {(done.stdout + done.stderr)[-1500:]}")
    return done.stdout


def background(words, log, env=None):
    """Starts a command that adds its output to a file. It ends with the script."""
    with open(log, "a") as file:
        return subprocess.Popen(list(map(str, words)), stdin=subprocess.DEVNULL, stdout=file, stderr=file, env=env)


def ended(process, seconds):
    """The exit status, or None if it still runs after so long."""
    try:
        return process.wait(seconds)
    except subprocess.TimeoutExpired:
        return None


def noise(seed, size):
    source = random.Random(str(seed))
    return b"".join(source.randbytes(min(MB, size - at)) for at in range(0, size, MB))
