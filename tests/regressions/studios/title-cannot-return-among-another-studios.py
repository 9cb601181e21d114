"""A restore forgets a studio, and a new one gets its name and publishes before the last edge returns.

Expected: `status` names the first studio's title, even after every edge has restarted, and the returning edge keeps
its bytes. The new studio is told nothing of it. `withdraw` ends the warning.
"""

from pathlib import Path

from harness import bug, outages, until, verdict
from harness.lab import Lab


def case(lab):
    def is_named():
        return "hawk-1, with the hash" in lab.run("status --fleet fleet").text

    lab.init(3)
    lab.bring_up(0, 1, 2)
    outages.back_up(lab)
    lab.admin("certificate issue-studio hawk --dir hawk")
    lab.publish("hawk-1", fleet="hawk")
    lost = lab.titles()["hawk-1"]["object"]
    outages.restore_without_edge_2(lab)
    lab.admin("certificate issue-studio hawk --dir new-hawk")
    lab.publish("hawk-2", fleet="new-hawk")
    outages.bring_back_edge_2(lab)
    if not until(is_named, 20):
        bug(f"nothing names hawk-1, and the titles are {list(lab.titles())}")
    lab.stop(0, 1, 2)
    lab.bring_up(0, 1, 2)
    if not is_named():
        bug("a restart has ended the warning")
    if not any(Path().glob(f"**/*{lost}*/data")):
        bug("no edge has its bytes")
    if any("hawk-1" in lab.run(f"{command} --fleet new-hawk").text for command in ("list", "status")):
        bug("the new studio is told of it")
    lab.admin("withdraw hawk-1")
    return not until(lambda: not is_named(), 10), "the warning lasts until the title is withdrawn"


verdict(*case(Lab()))
