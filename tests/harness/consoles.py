"""Downloads on machines of the bridge, by `get` or through a gateway."""

import datetime
import http.client
import itertools
import os
import re
import threading
import time
from pathlib import Path

from harness import wait_for
from harness.bridge import enter

LOG = "tidecast=info,tidecast_receiver=debug,tidecast_console=debug"


class Get:
    """`tidecast get`, with the times at which its partial file was written to."""

    numbers = itertools.count(1)

    def __init__(self, lab, on, name, options="--unicast-only", token=None):
        number = next(Get.numbers)
        self.path, self.token_file = Path(f"got{number}"), Path(f"got{number}.token")
        self.token_file.write_text(token or lab.token(f"console{number}"))
        self.began, self.writes, self.ended = time.time(), [], None
        player = f"--profile fleet/console.toml --token-file {self.token_file}"
        self.process = lab.start_on(on, f"get {name} -o {self.path} {player} --log {LOG} {options}", f"{self.path}.log")
        threading.Thread(target=self._watch, daemon=True).start()

    def _watch(self):
        last = 0
        while self.process.poll() is None:
            try:
                found = os.stat(f"{self.path}.partial")
                if found.st_blocks and found.st_mtime_ns != last:
                    last = found.st_mtime_ns
                    self.writes.append(time.time())
            except OSError:
                pass
            time.sleep(0.04)
        self.ended = time.time()

    def silence(self, since):
        """Its longest time with neither a block nor a refusal, from `since` on. Retry times that an edge named don't count."""
        news = [(at, 0) for at in self.writes]
        for at, line in self.events("event=Refused"):
            named = re.search(r"retry_after: Some\(([\d.]+)s", line)
            news.append((at, float(named[1]) if named else 0))
        news = [(since, 0)] + sorted(it for it in news if it[0] > since) + [(self.ended or time.time(), 0)]
        return max(after - at - excused for (at, excused), (after, _) in itertools.pairwise(news))

    def log(self):
        return Path(f"{self.path}.log").read_text()

    def events(self, pattern):
        """The times and lines of its log that match."""
        found = re.findall(rf"^(\d{{4}}-\S+)Z +(.*(?:{pattern}).*)$", self.log(), re.MULTILINE)
        return [(datetime.datetime.fromisoformat(at + "+00:00").timestamp(), line) for at, line in found]

    def last_line(self):
        return (self.log().strip().splitlines() or [""])[-1]

    def percent(self):
        return int((re.findall(r"^ *(\d+)% of", self.log(), re.MULTILINE) or [0])[-1])


def start_gateway(lab, home, options):
    process = lab.start_on(home, f"gateway --profile fleet/console.toml {options}", "gateway.log")
    wait_for(lambda: Fetch(home, "").wait().status, 15, "the gateway to start")
    return process


class Fetch:
    """One request to a home's gateway, on a thread of its own. Set `stopped` to hang up."""

    def __init__(self, home, name, token=None):
        self.status, self.headers, self.body, self.is_cut = 0, {}, bytearray(), False
        self.began, self.ended, self.stopped = time.time(), None, False
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        self.thread = threading.Thread(target=self._run, args=(home, name, headers), daemon=True)
        self.thread.start()

    def _run(self, home, name, headers):
        enter(home)
        connection = http.client.HTTPConnection("127.0.0.1", 4480, timeout=120)
        try:
            connection.request("GET", "/" + name, headers=headers)
            response = connection.getresponse()
            self.status, self.headers = response.status, response.headers
            while not self.stopped and (piece := response.read1(1 << 20)):
                self.body += piece
            self.is_cut = not self.stopped and len(self.body) < int(response.headers.get("Content-Length", 0))
        except (OSError, http.client.HTTPException):
            self.is_cut = True
        connection.close()
        self.ended = time.time()

    def wait(self, seconds=None):
        self.thread.join(seconds)
        return self

    def has_start_of(self, source):
        return self.status == 200 and source.read_bytes().startswith(bytes(self.body))

    def has_all_of(self, source):
        return self.status == 200 and self.body == source.read_bytes()

    def __str__(self):
        what = f"{len(self.body)} bytes" if self.status in (0, 200) else self.body.decode().strip()
        return f"{self.status} {what}{', cut short' * self.is_cut}, in {(self.ended or time.time()) - self.began:.1f} s"
