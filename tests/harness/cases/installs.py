"""What these scripts share: one real edge, builds, and a launcher on the C library that prints what it sees."""

import os
import re
import shutil
import subprocess
from pathlib import Path

from harness import PROGRAM, need, say, sh
from harness.folders import write
from harness.lab import Lab

UNITS = {"B": 1, "kB": 1e3, "MB": 1e6, "GB": 1e9}


def start(rates="--backbone 4Gbit --slowest-line 100Mbit --fastest-line 800Mbit"):
    lab = Lab()
    lab.rates = rates
    lab.init(1)
    lab.bring_up(0)
    Path("token").write_text(lab.token("player-1"))
    Path("spool").mkdir()
    return lab


def publish(lab, name, tree, *options):
    """With no tree, it publishes the folder `source` as it is."""
    if tree is not None:
        shutil.rmtree("source", ignore_errors=True)
        write("source", tree)
    return lab.admin("publish", "source", "--name", name, "--spool", "spool", *options, quiet=True).text


def start_get(name, folder, *options, before=(), program=PROGRAM):
    player = "--profile", "fleet/console.toml", "--token-file", "token"
    command = [*before, program, "get", name, "-o", folder, *player, *options]
    return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def get(name, folder, *options, **how):
    process = start_get(name, folder, *options, **how)
    text = process.communicate(timeout=200)[0]
    lines = [it for it in text.strip().splitlines() if not re.match(r" *\d+% of", it)]
    say(f"get {name} {' '.join(options)}: exit {process.returncode}: {' / '.join(lines[-4:])[-500:]}")
    return process.returncode, text


def must_get(name, folder, *options, **how):
    code, text = get(name, folder, *options, **how)
    need(code == 0, f"{name} was not installed: {text[-400:]}")
    return text


def amount(pattern, text):
    """The bytes that the text names where the pattern has {}."""
    found = re.search(pattern.format(r"([\d.]+) (B|kB|MB|GB)"), text)
    need(found, f"no {pattern!r} in {text!r}")
    return int(float(found[1]) * UNITS[found[2]])


def fetched(text):
    return amount("{} came by multicast", text) + amount("{} by unicast", text)


def ext4(size, *options):
    sh(
        f"truncate -s {size} image; mkfs.ext4 -q -b4096 -m0 {' '.join(options)} image; mkdir -p disk; mount -o loop image disk"
    )


def free(disk="disk"):
    room = os.statvfs(disk)
    return room.f_bavail * room.f_frsize


def leave(room, disk="disk"):
    """Fills the disk with its file `other`, up to so many free bytes."""
    sh(f"rm -f {disk}/other; sync -f {disk}")
    need(free(disk) >= room, "the disk is too small")
    sh(f"fallocate -l {(free(disk) - room) // 4096 * 4096} {disk}/other; sync -f {disk}")


LAUNCHER = r"""
// ./launcher NAME FOLDER [unicast]. It reads p, r and c (pause, resume, cancel), and prints events and progress.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#include <tidecast.h>
static tidecast_download *download;
static double now(void) { struct timespec t; clock_gettime(CLOCK_REALTIME, &t); return t.tv_sec + t.tv_nsec / 1e9; }
static char *text_of(const char *path) {
    char *text = calloc(1, 1 << 16);
    size_t length = fread(text, 1, (1 << 16) - 1, fopen(path, "r"));
    while (length && text[length - 1] == '\n') text[--length] = 0;
    return text;
}
static void on_event(void *context, const tidecast_event *event) { printf("%.3f event %d %s\n", now(), event->kind, event->message); }
static void *steer(void *unused) {
    for (int key; (key = getchar()) != EOF;) {
        if (key == 'p') tidecast_download_pause(download);
        if (key == 'r') tidecast_download_resume(download);
        if (key == 'c') tidecast_download_cancel(download);
        printf("%.3f key %c\n", now(), key);
    }
    return NULL;
}
static void *watch(void *unused) {
    for (;; usleep(200000)) {
        tidecast_progress it = {.size = sizeof it};
        tidecast_download_progress(download, &it);
        printf("%.3f progress %f %f %d %llu\n", now(), it.fraction, it.seconds_left, it.stage,
               (unsigned long long)(it.multicast_bytes + it.unicast_bytes));
    }
}
int main(int argc, char **argv) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    char *profile = text_of("fleet/console.toml");
    tidecast_client *client;
    tidecast_options options = {
        .size = sizeof options, .name = argv[1], .token = text_of("token"), .on_event = on_event, .unicast_only = argc > 3};
    int status = tidecast_client_new(profile, strlen(profile), &client);
    if (!status) status = tidecast_download_new(client, &options, &download);
    if (!status) {
        pthread_t thread;
        pthread_create(&thread, NULL, steer, NULL);
        pthread_create(&thread, NULL, watch, NULL);
        printf("%.3f start\n", now());
        status = tidecast_download_to_folder(download, argv[2], NULL);
    }
    printf("%.3f end %d %s\n", now(), status, status ? tidecast_last_error() : "");
    _exit(status != 0);
}
"""


class Launcher:
    """A run of that program."""

    def __init__(self, name, folder, *options, before=()):
        if not Path("launcher").exists():
            from harness.c_library import build_launcher

            build_launcher(LAUNCHER)
        with open("launcher.log", "w") as log:
            command = [*before, "./launcher", name, folder, *options]
            self.process = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.PIPE, stdout=log, stderr=log, bufsize=0
            )

    def press(self, key):
        self.process.stdin.write(key.encode())

    def lines(self, *kinds):
        """The time and the other words of each line of these kinds."""
        rows = [it.split() for it in Path("launcher.log").read_text().splitlines()]
        return [(float(it[0]), it[1:]) for it in rows if len(it) > 1 and it[1] in kinds]

    def longest_silence(self):
        times = [it[0] for it in self.lines("start", "event", "end")]
        return max(later - earlier for earlier, later in zip(times, times[1:]))


def room_of(folder):
    return int(sh(f"du -sB1 {folder} 2>/dev/null || true").split()[0]) if Path(folder).exists() else 0


def slow(calls, milliseconds):
    """The words before a command whose disk takes so long for each of these calls."""
    delay = f"inject={calls}:delay_exit={int(milliseconds * 1000)}"
    return ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", f"trace={calls}", "-e", delay]


def btrfs():
    """An empty Btrfs of 1 GiB at `disk`. The image is that of a plain `mkfs.btrfs`, so that no tool is needed."""
    sh("tar", "-xSf", Path(__file__).resolve().with_name("blank_btrfs.tar.xz"))
    sh("mkdir -p disk; mount -o loop blank.img disk")
