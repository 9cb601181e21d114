"""A fleet meets one trouble after another, and the shipped rules are evaluated on what its edges then export.

Expected: a healthy release raises no alert, warning or concern. Each trouble raises exactly its alerts, and shows in
`status` and in `watch`. An edge that the test's host starves rightly reports that it stutters, so that is left out.
"""

from pathlib import Path

from harness import MB, ended, need, say, sh, until, verdict
from harness.bridge import host
from harness.cases.operator import firing_alerts, page, start_get, start_watch
from harness.provider import Provider

lab, faults = Provider(threads=1).found(3), []
lab.add_relay("relay", 130)
repeater = lab.start_repeater(host("repeater", 131))
lab.set_map('repeaters = ["192.0.2.131:2268"]')
lab.title("game", 5 * MB)
relay = lab.start_relay("relay")
lab.await_relay("relay")
need(lab.is_ready(), "the fleet did not become ready")
start_watch(lab)


def scrape(n):
    if n not in lab.edges:
        return None
    lines = sh("curl -s -m 20 http://127.0.0.1:9433/metrics", on=f"edge{n}").splitlines()
    return "\n".join(it for it in lines if "stuttering" not in it)


def concerns():
    return [it[1] for it in page()["concerns"] if "degraded" not in it[1]]


def told():
    return lab.run("status --fleet fleet", quiet=True).text, " ".join(concerns())


def expect(trouble, words, alerts, minutes):
    """Both `status` and the concerns must have the words."""
    is_told = until(lambda: all(word in text for word in words for text in told()), 60, 1)
    fired = firing_alerts(scrape, range(3), minutes)
    say(f"{trouble}: {fired}")
    if not is_told or fired != sorted(f"Tidecast{it}" for it in alerts.split()):
        faults.append(f"{trouble} raised {fired}, and the operator was told {told()}")


download = start_get(lab, host("home", 200), "game", "--max-rate 8Mbit")
expect("A healthy release", [], "", 8)
need(ended(download, 60) == 0, "the download failed")
if not until(lambda: not lab.status()["warnings"] and not concerns(), 30):
    faults.append(f"after a healthy release, the operator was told {told()}")

relay.kill()
repeater.kill()
words = "relays that are down: 1", "repeaters that are down: 1"
expect("A dead relay and repeater", words, "RelayDown LinkLostRelays RepeaterDown LinkLostRepeaters", 8)
lab.relays.clear()
lab.set_map()

Path("fleet.archive").rename("unmounted")
expect("A lost archive", ["the archive can't be reached"], "ArchiveFailing", 8)
Path("unmounted").rename("fleet.archive")
need(until(lambda: not lab.status()["archive_fault"], 60), "the archive did not come back")

lab.stop(2)
need(until(lambda: lab.status()["can_serve"] and lab.status()["leader"] in (0, 1), 60), "no edge leads")
expect("A dead edge", ["dge 2 does not answer"], "EdgeDown NoEdgeToSpare ManyEdgesDown", 18)

lab.stop(1)
expect("Two dead edges", ["The fleet can't serve"], "EdgeDown NoMajority ManyEdgesDown", 8)
verdict(faults, "; ".join(faults) or "each trouble raised its alerts")
