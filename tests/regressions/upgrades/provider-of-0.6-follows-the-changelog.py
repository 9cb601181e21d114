"""A provider and its homes run 0.6 (TIDECAST_0_6), and take the changelog's steps of an upgrade in order.

Consoles of both versions download all the while, in a home with multicast and in one that needs the relay.

Expected:

- At every step each of them gets a file and a folder with the right bytes, and none fails. A ban holds.
- The relay and the gateway keep what they had stored.
- A file, an install and an update that 0.6 had half done go on from what they have.
"""

import os
import re
import signal
import threading
import time
from pathlib import Path

from harness import MB, PROGRAM, bug, fine, need, noise, say, sh, until, wait_for
from harness.bridge import host, without_multicast
from harness.commands import Commands, last_line
from harness.consoles import Fetch, start_gateway
from harness.folders import differences, write
from harness.provider import Provider

OLD = os.environ["TIDECAST_0_6"]
SIZE = 6 * MB
PLAYER = "--profile fleet/console.toml --token-file player.token"
lab, old, new = Provider(slowest="25Mbit", fastest="100Mbit", threads=1), Commands(OLD), Commands()


def expect(holds, otherwise):
    if not holds:
        bug(otherwise)


def build(name):
    return {"engine": noise("engine", 50_000), "main.pak": noise(name, SIZE), name: b"1"}


def publish(name):
    write(name, build(name))
    lab.admin(f"publish {name} --name {name}", quiet=True)
    lab.admin(f"branch set live {name}", quiet=True)


def is_right(name, copy, builds=("kestrel-1", "kestrel-2", "kestrel-3")):
    if name == "live":
        return any(not differences(copy, build(it)) for it in builds)
    return Path(copy).read_bytes() == Path(f"{name}.bin").read_bytes()


class Player(threading.Thread):
    """It downloads a file and a folder again and again, into an empty place."""

    def __init__(self, console, home):
        super().__init__(name=f"{'old' if console is old else 'new'}-in-{home}", daemon=True)
        self.console, self.home = console, home
        self.last_began, self.count, self.failure = 0, 0, None
        self.start()

    def run(self):
        while not self.failure:
            began = time.time()
            for title in "file", "live":
                get = self.console.spawn(f"get {title} -o {self.name} {PLAYER} --timeout 60s", on=self.home)
                result = lab.finish(get, quiet=True)
                if result.code or not is_right(title, self.name):
                    self.failure = f"{title} by {self.name}: {last_line(result)}"
                sh(f"rm -rf {self.name} {self.name}.tidecast")
            self.last_began, self.count = began, self.count + 2


def check(step):
    """Each player must finish downloads that it began after this step."""
    now = time.time()
    are_done = until(lambda: all(it.failure or it.last_began > now for it in players), 90)
    failures = [it.failure for it in players if it.failure]
    expect(are_done and not failures, f"{step}: {failures or 'a download hangs'}")
    for console in old, new:
        result = console.run("get file -o stolen --profile fleet/console.toml --token-file thief.token", quiet=True)
        expect(result.code and "revoked" in result.text, f"{step}, the ban has lapsed: {last_line(result)}")
    say(step)


def half_do(name, copy):
    """0.6 is interrupted once half of the bytes are on its disk."""

    def room():
        return sum(map(int, sh(f"du -s -B1 {copy}* | cut -f1", check=False).split()))

    before, get = room(), old.spawn(f"get {name} -o {copy} {PLAYER} --unicast-only --max-rate 15Mbit", on="cable")
    need(until(lambda: room() - before > SIZE / 2, 30, 0.02), f"too little of {copy} has arrived")
    get.send_signal(signal.SIGINT)
    need(lab.finish(get, quiet=True).code, f"{copy} was finished")


def finish(name, copy):
    result = lab.finish(new.spawn(f"get {name} -o {copy} {PLAYER} --unicast-only", on="cable"), quiet=True)
    expect(result.code == 0 and is_right(name, copy, ["kestrel-2"]), f"{copy}: {last_line(result)}")
    figure, unit = re.search(r"([\d.]+) (\w+) by unicast", result.text).groups()
    expect(unit != "MB" or float(figure) * 1e6 < 0.8 * SIZE, f"{copy} began again: {result.text}")


def restart(n, program):
    lab.stop(n, how=signal.SIGTERM)
    lab.start(n, program=program)
    expect(lab.is_ready(), f"the fleet is not ready once edge {n} runs {program}")


def stop(process):
    process.terminate()
    process.wait(30)


lab.program = OLD
lab.found(3)
host("cable", 200)
without_multicast(host("wifi", 201))
lab.add_relay("r1", 130)
lab.set_map()
lab.title("file", SIZE)
lab.admin("revoke thief", quiet=True)
for name in "player", "thief":
    Path(f"{name}.token").write_text(lab.token(name))
publish("kestrel-1")
old.must(f"get live -o half-updated {PLAYER} --unicast-only", quiet=True)
publish("kestrel-2")
for name, copy in ("file", "half-file"), ("live", "half-installed"), ("live", "half-updated"):
    half_do(name, copy)
relay, gateway = lab.start_relay("r1"), start_gateway(lab, "cable", "--token-file player.token --store store")
need(Fetch("cable", "file").wait(60).has_all_of(Path("file.bin")), "the gateway did not serve")
wait_for(lambda: lab.relay_status("r1").get("titles") and not lab.relay_status("r1")["titles_missing"], 60, "the relay")

players = [Player(console, home) for console in (old, new) for home in ("cable", "wifi")]
lab.program = PROGRAM
check("With the operator's program upgraded")
stop(relay)
Path("r1.log").rename("r1-old.log")
relay = lab.start_relay("r1")
check("With the relay upgraded")
restart(0, PROGRAM)
restart(1, PROGRAM)
restart(1, OLD)
check("With one edge upgraded, and one put back")
restart(1, PROGRAM)
check("With two edges upgraded")
expect(lab.status()["format"] == 1, "the format has risen before the last edge was upgraded")
restart(2, PROGRAM)
expect(until(lambda: lab.status()["format"] == 2, 20), "the format has not risen")
lab.admin("set-product game live", quiet=True)
check("With the format raised")
expect("downloaded" not in Path("r1.log").read_text(), "the relay fetched a title again")
expect(until(lambda: lab.relay_status("r1")["state"]["consoles"], 20), "no console uses the relay")

for name, copy in ("file", "half-file"), ("live", "half-installed"), ("live", "half-updated"):
    finish(name, copy)
stop(gateway)
start_gateway(lab, "cable", "--token-file player.token --store store")
expect(Fetch("cable", "file").wait(60).has_all_of(Path("file.bin")), "the new gateway does not serve")
fetched = re.findall(rb"(?m)^tidecast_gateway_\w+cast_bytes_total (\d+)", Fetch("cable", "-/metrics").wait().body)
expect(fetched == [b"0", b"0"], f"the gateway fetched {fetched} bytes again")

publish("kestrel-3")
check("With a new build")
for console, copy in (new, "half-updated"), (old, "half-installed"):
    result = console.run(f"get live -o {copy} {PLAYER}", quiet=True)
    expect(result.code == 0 and is_right("live", copy, ["kestrel-3"]), f"{copy}: {last_line(result)}")
fine(f"{sum(it.count for it in players)} downloads ran through the upgrade, and what was stored stayed of use")
