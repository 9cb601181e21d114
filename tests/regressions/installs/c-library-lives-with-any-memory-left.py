"""However little memory is left, a download of the C library finishes or gives its status for that.

A launcher makes a download, and is then left with each amount of memory in turn. Nothing takes any meanwhile.
"""

import subprocess
from pathlib import Path

from harness import bug, fine
from harness.c_library import build_launcher, publish_pack, start_fleet

LAUNCHER = """
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <tidecast.h>
#include <unistd.h>

int main(int count, char **words) {
    tidecast_options options = {.size = sizeof options, .name = "pack", .token = words[2]};
    tidecast_client *client;
    tidecast_download *download;
    tidecast_file *file;
    long pages;
    if (tidecast_client_new(words[1], strlen(words[1]), &client) || tidecast_download_new(client, &options, &download)
        || fscanf(fopen("/proc/self/statm", "r"), "%ld", &pages) != 1)
        return 1;
    setrlimit(RLIMIT_AS, &(struct rlimit){pages * getpagesize() + 1024 * atol(words[3]), RLIM_INFINITY});
    tidecast_status status = tidecast_file_open("out", &file);
    if (!status) status = tidecast_download_to_file(download, file, NULL);
    fputs(tidecast_last_error(), stderr);
    _exit(status);
}
"""
NO_MEMORY = 16


def body():
    lab = start_fleet()
    publish_pack(lab, 50_000)
    build_launcher(LAUNCHER)
    command = ["./launcher", *(Path(it).read_text().strip() for it in ["fleet/console.toml", "token"])]
    wrong, statuses = {}, set()
    for left in [*range(0, 8 << 10, 256), *range(8 << 10, 32 << 10, 52), 500 << 10]:
        for file in Path().glob("out*"):
            file.unlink()
        done = subprocess.run(["prlimit", "--core=0", *command, str(left)], capture_output=True, text=True, check=False)
        statuses.add(done.returncode)
        if done.returncode not in (0, NO_MEMORY):
            wrong.setdefault(f"{done.returncode}: {done.stderr[:90]}", []).append(left)
    if statuses != {0, NO_MEMORY}:
        bug(f"it gave {statuses}, with so many KiB left: {wrong}")
    fine("it always finished or said that memory was short")


body()
