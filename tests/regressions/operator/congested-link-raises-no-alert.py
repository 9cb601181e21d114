"""Twelve homes download below one link. Its real capacity then falls from 100 to 10 Mbit/s, which is a quarter of
one home's line, and stays there.

Expected: the homes now get under half of their best rate, so `status --links` counts them as SLOWED, `watch` names the
link, and a shipped alert fires, as the manual says of TidecastLinkSlowerThanMap. Any alert or concern is accepted.

With CONTROL=1 the link keeps its capacity, and nothing should be reported.
"""

import json
import time

from harness import CONTROL, MB, need, say, sh, until, verdict
from harness.bridge import host
from harness.cases.operator import firing_alerts, page, start_get, start_watch
from harness.homes import SnoopingProvider

HOMES = 12
lab = SnoopingProvider(slowest="5Mbit", fastest="40Mbit").found(3)
sh(
    "ip link add street up type bridge mcast_snooping 1 mcast_igmp_version 3;"
    "ip link add feeder up master hub type veth peer name uplink; ip link set uplink up master street;"
    "bridge link set dev uplink mcast_router 2; bridge link set dev feeder mcast_flood off"
)
for n in range(HOMES):
    host(f"home{n}", 200 + n)
    sh(f"ip link set p-home{n} master street; bridge link set dev p-home{n} fastleave on mcast_flood off")
sh("ip link set hub type bridge mcast_last_member_interval 10")


def carry(mbit):
    sh(f"tc qdisc replace dev feeder root tbf rate {mbit}mbit burst 30k latency 50ms")


def street():
    status = json.loads(lab.run("status --fleet fleet --links --json", quiet=True).out)
    return next((it for it in status["links"] if it["name"] == "street"), {"receiving_multicast": 0})


def mean_mbit():
    link = street()
    return sum(link["crowd"]["delivered_bps"].values()) / max(link["consoles"], 1) / 1e6


carry(100)
lab.set_map()
lab.title("game", 220 * MB)
start_watch(lab)
downloads = [start_get(lab, f"home{n}", "game") for n in range(HOMES)]
need(until(lambda: street()["receiving_multicast"] == HOMES and mean_mbit() > 30, 30), "the homes are not at full rate")
best = mean_mbit()
if not CONTROL:
    carry(10)
time.sleep(2 if CONTROL else 15)
rows, concerns = [], []


def look():
    link = street()
    rows.append((link["slowed"], round(mean_mbit(), 1), link["room_bps"]))
    concerns.extend(it[1] for it in page()["concerns"] if it[1] not in concerns)


alerts = firing_alerts(lambda n: sh("curl -s http://127.0.0.1:9433/metrics", on=f"edge{n}"), range(3), 20, look)
need(all(it.poll() is None for it in downloads), "a download has ended")
lab.run("status --fleet fleet --links")
say("SLOWED, each home's Mbit/s and the link's room, second by second:", rows)
is_slow = all(rate < best / 2 for _, rate, _ in rows)
need(is_slow != CONTROL, f"the homes had {best:.0f} Mbit/s, and then {rows}")
seen = f"the homes had {best:.0f} Mbit/s and now {rows[-1][1]}. Alerts: {alerts}. Concerns: {concerns}"
verdict(bool(alerts or concerns) if CONTROL else not (alerts and concerns), seen)
