"""A fleet names a repeater that has died, and is not ready for a release until it is back.

Two repeaters serve only homes, over IPv4 and IPv6. One is killed (CONTROL=1: neither is).

Expected: `status`, the metrics and the live page name that one alone.
"""

import json
import time

from harness import CONTROL, bug, fine, need, sh, until
from harness.bridge import host, v4, v6
from harness.provider import Provider

DEAD, LIVE = f"{v4(130)}:2268", f"[{v6(131)}]:2268"


def start(name):
    return lab.start_on(name, "repeater --upstream eth0 --serve 192.0.2.192/26,2001:db8::200/120")


def fetch(url, on=None):
    return sh(f"curl -s -m 5 --noproxy '*' {url}", on=on, check=False)


lab = Provider(dual=True).found(2)
doomed, _ = start(host("doomed", 130)), start(host("spared", 131, ipv6=True))
lab.set_map(f"repeaters = {json.dumps([DEAD, LIVE])}")
lab.publish("patch", options="--release-in 1h")
lab.start_on(None, "watch --fleet fleet", log="watch.log")
need(lab.is_ready(), "the fleet is not ready with both repeaters")
if CONTROL:
    time.sleep(20)
    status = lab.status()
    (fine if status["ready"] and not status["warnings"] else bug)(f"with both up, it warns of {status['warnings']}")

doomed.kill()
if not until(lambda: any(DEAD in warning for warning in lab.status()["warnings"]), 30):
    bug("no warning names the dead repeater")
status, text = lab.status(), lab.run("status --fleet fleet").out
if status["ready"] or status["repeaters"]["down"] != [{"link": "street", "address": DEAD}] or LIVE in text:
    bug(f"ready is {status['ready']}, with {status['repeaters']}")
lines = [f'tidecast_repeater_up{{link="street",repeater="{it}"}} {up}' for it, up in ((DEAD, 0), (LIVE, 1))]
if not until(lambda: set(lines) <= set(fetch("http://127.0.0.1:9433/metrics", "edge1").splitlines()), 15):
    bug("the metrics do not tell the two apart")
if not until(lambda: f'"repeaters_down":[{{"address":"{DEAD}"' in fetch("http://127.0.0.1:9434/figures.json"), 15):
    bug("the live page does not name it")
lab.admin("reschedule patch --release-in 0s")
if not lab.is_ready(seconds=10):
    bug("it waits for the repeater though no release is to come")
lab.admin("reschedule patch --release-in 1h")
start("doomed")
if not lab.is_ready(seconds=20) or lab.status()["warnings"]:
    bug("the repeater is back, and the fleet does not know")
fine("the dead repeater was named until it came back")
