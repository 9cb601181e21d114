"""Three edges have `max_connections = 2`. Twelve consoles come, and then one more each second, so most of them are
told "the edge is full" and get nothing.

Expected: TidecastEdgeFull fires, as the manual says of an edge that "refuses consoles for want of room". Any shipped
alert is accepted. The script also prints what `status` and `watch` say.

With CONTROL=1 the limit is `max_members`, so the same consoles are refused only their channels. That raises the alert.
"""

from pathlib import Path

from harness import CONTROL, MB, background, need, say, sh, until, verdict
from harness.cases.operator import firing_alerts, page, start_watch
from harness.lab import Lab

lab, logs = Lab(), []
lab.init(3)
lab.install(0, 1, 2)
sh(f"sed -i '1i {'max_members' if CONTROL else 'max_connections'} = 2' host-*/edge/edge.toml")
lab.start(0, 1, 2)
need(lab.is_ready(), "the fleet did not become ready")
lab.publish("game", size=20 * MB)
start_watch(lab)


def arrive():
    logs.append(Path(f"copy-{len(logs)}.log"))
    words = "get", "--fleet", "fleet", "--max-rate", "2Mbit", "--wait", "game", "-o", logs[-1].stem
    background([lab.program, *words], logs[-1])


def turned_away():
    return sum("the edge is full" in it.read_text() for it in logs)


for _ in range(12):
    arrive()
need(CONTROL or until(lambda: turned_away() >= 6, 15), "no console was turned away")
alerts = firing_alerts(lambda n: sh(f"curl -s http://{lab.host(n)}:9433/metrics"), range(3), 20, arrive)
say("The warnings of status:", lab.status()["warnings"], "The concerns of watch:", page()["concerns"])
verdict(not alerts, f"{turned_away()} of {len(logs)} consoles were told that the edge is full. Alerts: {alerts}")
