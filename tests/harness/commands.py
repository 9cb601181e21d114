"""The program's commands, for a fleet whose folder is `fleet`."""

import json
import shlex
import subprocess
import time
from collections import namedtuple
from pathlib import Path

from harness import PROGRAM, inside, need, say, until

# `text` has both outputs.
Result = namedtuple("Result", "code out text")


def split(words):
    return shlex.split(words[0]) if len(words) == 1 else list(map(str, words))


def last_line(result):
    return (result.text.strip().splitlines() or [""])[-1]


def date(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


def write_list(name, count, width=8):
    """A file of so many identities, each with its name and a number of this width."""
    Path(name).write_text("".join(f"{name}-{n:0{width}}\n" for n in range(count)))


class Commands:
    """Set `program` to go on with another release."""

    def __init__(self, program=PROGRAM):
        self.program, self.root = program, Path.cwd()

    def spawn(self, *words, on=None):
        command, pipe = [*inside(on), self.program, *split(words)], subprocess.PIPE
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe, text=True)

    def finish(self, process, quiet=False, timeout=120):
        out, errors = process.communicate(timeout=timeout)
        result = Result(process.returncode, out, (out + errors).replace(f"{self.root}/", ""))
        if not quiet:
            say(f"tidecast {' '.join(process.args[1:])} -> exit {result.code}".replace(f"{self.root}/", ""))
            for line in result.text.strip().splitlines():
                print("          " + line)
        return result

    def run(self, *words, quiet=False, timeout=120):
        return self.finish(self.spawn(*words), quiet, timeout)

    def must(self, *words, **how):
        result = self.run(*words, **how)
        need(result.code == 0, f"tidecast {split(words)[0]} exited {result.code}: {result.text}")
        return result

    def admin(self, *words, **how):
        return self.must(*split(words), "--fleet", "fleet", **how)

    def unconfirmed(self, *words):
        """A change that must be taken, and wait for the archive."""
        need(self.run(*split(words), "--fleet", "fleet").code == 3, f"{words} did not exit 3")

    def token(self, *words):
        return self.admin("token", *split(words), quiet=True).out

    def status(self, fleet="fleet"):
        return json.loads(self.run("status", "--fleet", fleet, "--json", quiet=True).out)

    def titles(self):
        return {it["name"]: it for it in json.loads(self.admin("list --json", quiet=True).out)}

    def is_ready(self, fleet="fleet", seconds=30):
        return self.run("status", "--fleet", fleet, "--wait", f"{seconds}s", quiet=True).code == 0

    def can_serve(self, seconds, fleet="fleet"):
        return until(lambda: self.status(fleet)["can_serve"], seconds)
