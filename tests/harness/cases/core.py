"""A player on the C library that logs every event with its time, and fleets with few places."""

import itertools
import re
import subprocess
import time
from pathlib import Path

from harness import inside, need, sh, wait_for
from harness.bridge import host
from harness.c_library import FLAGS
from harness.homes import SnoopingProvider

SOURCE = r"""
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <tidecast.h>

static tidecast_download *download;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void on_event(void *context, const tidecast_event *event) {
    static double last;
    if (event->kind == TIDECAST_EVENT_KIND_PROGRESS) {
        if (now() - last < 0.1) return;
        last = now();
    }
    printf("%.3f %d %d %llu %llu %llu %s\n", now(), event->kind, event->reason, (unsigned long long)event->milliseconds,
           (unsigned long long)event->received_bytes, (unsigned long long)event->proven_bytes, event->message);
}

static void *obey(void *unused) {
    static char line[20000];
    while (fgets(line, sizeof line, stdin)) {
        if (line[0] == 't') tidecast_download_renew_token(download, line + 2);
        if (line[0] == 'p') tidecast_download_pause(download);
        if (line[0] == 'r') tidecast_download_resume(download);
        if (line[0] == 'c') tidecast_download_set_cap(download, strtoull(line + 2, NULL, 10));
    }
    return NULL;
}

int main(int count, char **words) {
    static char profile[65536];
    size_t length = fread(profile, 1, sizeof profile, fopen(words[1], "r"));
    tidecast_client *client;
    tidecast_file *file;
    tidecast_title title = {.size = sizeof title};
    tidecast_options options = {.size = sizeof options, .name = words[2], .token = words[3], .on_event = on_event};
    pthread_t thread;
    uint8_t hash[32];
    setvbuf(stdout, NULL, _IOLBF, 0);
    options.unicast_only = strchr(words[5], 'u') != NULL;
    if (tidecast_client_new(profile, length, &client) || tidecast_download_new(client, &options, &download)) return 2;
    if (atoll(words[6])) tidecast_download_set_cap(download, atoll(words[6]));
    pthread_create(&thread, NULL, obey, NULL);
    tidecast_status status = strchr(words[5], 'f') ? tidecast_download_to_folder(download, words[4], hash)
                             : tidecast_file_open(words[4], &file) ?: tidecast_download_to_file(download, file, &title);
    printf("%.3f 99 %d 0 0 0 %s\n", now(), status, status ? tidecast_last_error() : "done");
    tidecast_download_free(download);
    tidecast_client_free(client);
    return status != 0;
}
"""
PROGRESS, REFUSED, WAITING, EXPIRING, END = 0, 1, 2, 3, 99
FULL, TOKEN_EXPIRED = 100, 102


class Event:
    def __init__(self, line):
        at, *numbers, self.text = line.split(" ", 6)
        self.at = float(at)
        self.kind, self.reason, self.millis, self.received, self.proven = map(int, numbers)


class Player:
    """One download. `edges` are the only edges in its profile, though it learns the rest."""

    numbers = itertools.count(1)

    def __init__(self, lab, on, name, token=None, unicast=False, folder=False, cap=0, edges=None):
        if not Path("player").exists():
            Path("player.c").write_text(SOURCE)
            sh("cc", "player.c", *FLAGS, "-lpthread", "-o", "player")
        self.name, self.number = name, next(Player.numbers)
        self.path, self.began = Path(f"played{self.number}"), time.time()
        profile = lab.profile(edges) if edges else "fleet/console.toml"
        token = (token or lab.token(f"player{self.number}")).strip()
        words = ["./player", profile, name, token, self.path, "-" + "u" * unicast + "f" * folder, int(cap)]
        log = open(f"{self.path}.log", "w")
        self.process = subprocess.Popen(
            [*inside(on), *map(str, words)], stdin=subprocess.PIPE, stdout=log, stderr=log, text=True
        )

    def tell(self, line):
        if self.process.poll() is None:
            print(line.strip(), file=self.process.stdin, flush=True)

    def events(self, kind=None, since=0):
        lines = re.findall(r"(?m)^\d+\.\d+ \d+ \d+ \d+ \d+ \d+ .*(?=\n)", Path(f"{self.path}.log").read_text())
        return [it for it in map(Event, lines) if kind in (None, it.kind) and it.at >= since]

    def received(self):
        return max([it.received for it in self.events(PROGRESS)], default=0)

    def end(self):
        return next(iter(self.events(END)), None)

    def is_right(self):
        return self.process.poll() == 0 and not subprocess.run(["cmp", "-s", self.path, f"{self.name}.bin"]).returncode

    def longest(self, since, until=None, answers=True):
        """Its longest time with no data, and when that began. With `answers`, refusals and the waits that they name count as news."""
        end = self.end()
        until = min(until or time.time(), end.at if end else time.time())
        kinds = (PROGRESS, REFUSED) if answers else (PROGRESS,)
        news = [(it.at, it.millis / 1000) for it in self.events() if it.kind in kinds and it.at < until]
        news = [(self.began, 0), *news, (until, 0)]
        gaps = [
            (after - max(at + named, since), max(at + named, since))
            for (at, named), (after, _) in itertools.pairwise(news)
        ]
        return max(gaps)

    def story(self, zero, since=0):
        """Its events, with each run of like ones on one line."""
        lines, events = [], self.events(since=since)
        # A console that has data and no place is told of the full fleet every few seconds.
        events = [it for it, after in itertools.pairwise(events) if it.reason != FULL or after.at > it.at + 1] + events[
            -1:
        ]
        for (kind, text), run in itertools.groupby(events, lambda it: (it.kind, it.text)):
            run = list(run)
            what = (
                f"{run[-1].received} received, {run[-1].proven} proven"
                if kind == PROGRESS
                else f"{text} ({run[-1].millis} ms)"
            )
            lines.append(f"  {run[0].at - zero:6.1f} to {run[-1].at - zero:6.1f} s, {len(run):3} x {what[:150]}")
        return "\n".join(lines)


class Fleet(SnoopingProvider):
    """`settings` has further lines of each edge's config, and `programs` any other release."""

    def __init__(self, slowest="2Mbit", fastest="4Mbit", settings=None, programs=None, **more):
        super().__init__(slowest, fastest, **{"threads": 1, **more})
        self.settings, self.programs = settings or {}, programs or {}

    def install(self, *numbers):
        super().install(*numbers)
        for n in numbers:
            config = Path(f"host-{n}/edge/edge.toml")
            config.write_text(self.settings.get(n, "") + "\n" + config.read_text())

    def start(self, *numbers, program=None):
        for n in numbers:
            super().start(n, program=program or self.programs.get(n))

    def profile(self, edges):
        path, listed = f"console-{'-'.join(map(str, edges))}.toml", ", ".join(f'"192.0.2.{n + 1}:4433"' for n in edges)
        text, changed = re.subn(
            r"(?ms)^edges = \[.*?\]$", f"edges = [{listed}]", Path("fleet/console.toml").read_text()
        )
        need(changed, "the profile has no list of edges")
        if not Path(path).exists():
            Path(path).write_text(text)
        return path

    def metric(self, n, name):
        text = sh("curl -s -m 2 http://127.0.0.1:9433/metrics", on=f"edge{n}", check=False)
        return sum(float(it) for it in re.findall(rf"(?m)^tidecast_{name}(?:{{.*}})? (\S+)$", text))

    def cut_off(self, n):
        """The edge hears no other, and no other hears it. Consoles still reach it."""
        rule = "{ type filter hook %s priority 0; udp %s 4435 drop; udp %s 4435 drop; }"
        chains = "; ".join(f"chain {hook}s {rule % (hook, 'sport', 'dport')}" for hook in ("input", "output"))
        sh("nft", f"table inet cut {{ {chains}; }}", on=f"edge{n}")

    def heal(self, n):
        sh("nft delete table inet cut", on=f"edge{n}")


def nearly_full_fleet(slowest="2Mbit", fastest="8Mbit", **more):
    """Three edges. Edges 0 and 1 have one place each, and a slow download has taken it. Only edge 2 has room."""
    lab = Fleet(slowest, fastest, settings={0: "max_connections = 1", 1: "max_connections = 1"}, **more).found(3)
    lab.title("filler", 40e6)
    need(lab.is_ready(), "the fleet is not ready")
    lab.fillers = [Player(lab, home(lab), "filler", unicast=True, cap=300e3, edges=[n]) for n in (0, 1)]
    wait_for(lambda: all(lab.metric(n, "connections") == 1 for n in (0, 1)), 10, "two edges to be full")
    return lab


def home(lab, ipv6=False):
    """A new home, which gets only the groups that it has joined."""
    lab.homes = getattr(lab, "homes", 0) + 1
    name = host(f"home{lab.homes}", 199 + lab.homes, ipv6=ipv6)
    sh(f"bridge link set dev p-{name} fastleave on mcast_flood off")
    return name
