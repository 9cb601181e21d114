"""A restore forgets a studio, and a new one gets its name and publishes before the last edge returns.

Expected: the first studio's title returns, or `status` names it.
"""

from harness import outages, verdict
from harness.lab import Lab


def case(lab):
    lab.init(3)
    lab.bring_up(0, 1, 2)
    outages.back_up(lab)
    lab.admin("certificate issue-studio hawk --dir hawk")
    lab.publish("hawk-1", fleet="hawk")
    outages.restore_without_edge_2(lab)
    lab.admin("certificate issue-studio hawk --dir new-hawk")
    lab.publish("hawk-2", fleet="new-hawk")
    outages.bring_back_edge_2(lab)
    is_known = "hawk-1" in lab.titles() or "hawk-1" in lab.run("status --fleet fleet").text
    return not is_known, f"the titles are {list(lab.titles())}"


verdict(*case(Lab()))
