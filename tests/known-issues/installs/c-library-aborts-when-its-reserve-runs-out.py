"""The C library ends its application, if portable receivers need more than its reserve once memory has run out.

A launcher has taken all that its limit allows, and goes on making receivers.
Expected: a call gives an error. With CONTROL=1 it makes only ten, which the reserve holds.
"""

import signal
import subprocess
from pathlib import Path

from harness import CONTROL, bug, fine, need
from harness.c_library import build_launcher, start_fleet

LAUNCHER = """
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <tidecast.h>

int main(int count, char **words) {
    tidecast_options options = {.size = sizeof options, .name = "pack", .token = "token"};
    tidecast_receiver *receiver;
    tidecast_status status = 0;
    for (int made = 0; !status && made < atoi(words[2]); made++) {
        status = tidecast_receiver_new(words[1], strlen(words[1]), &options, 0, &receiver);
        setrlimit(RLIMIT_AS, &(struct rlimit){1, 1});
    }
    return status;
}
"""
NO_MEMORY = 16


def body():
    start_fleet()
    build_launcher(LAUNCHER)
    command = [
        "prlimit",
        "--core=0",
        "./launcher",
        Path("fleet/console.toml").read_text(),
        "10" if CONTROL else "99999",
    ]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if done.returncode == -signal.SIGABRT and "memory allocation" in done.stderr:
        bug(f"the application was ended: {done.stderr.splitlines()[0]}")
    need(done.returncode == (0 if CONTROL else NO_MEMORY), f"it gave {done.returncode}: {done.stderr}")
    fine("the application lived")


body()
