"""One flipped bit in `history-unconfirmed` made `continue-without` drop the folder's ban without a word.

1. With edge 2 off and the archive away, withdraw a title. One bit of the file flips (CONTROL=1: none does).
2. Lose edges 0 and 1, bring the archive and edge 2 back, and go on without the two.
   First try that from a copy of the folder in which a bit of `history` has flipped instead.

Expected: the copy is refused, and the title stays withdrawn.
"""

from pathlib import Path

from harness import CONTROL, need, sh, until, verdict
from harness.lab import Lab


def case(lab):
    lab.init(3)
    lab.bring_up(0, 1, 2)
    for title in ("game", "recalled"):
        lab.publish(title)
    need(until(lambda: all(len(title["held_by"]) == 3 for title in lab.status()["titles"]), 30), "a copy is missing")
    lab.stop(2)
    sh("mv", "fleet.archive", "away")
    need(lab.run("withdraw", "--fleet", "fleet", "recalled").code == 3, "the ban did not wait for the archive")
    sh("cp", "-a", "fleet", "other")
    kept = Path("fleet/history-unconfirmed")
    text = bytearray(kept.read_bytes())
    text[10] ^= not CONTROL
    kept.write_bytes(text)
    lab.stop(0, 1)
    sh("mv", "away", "fleet.archive")
    lab.start(2)
    copy = bytearray(Path("other/history").read_bytes())
    copy[len(copy) // 2] ^= 1
    Path("other/history").write_bytes(copy)
    if not CONTROL and "other/history is damaged" not in lab.run("continue-without", "--fleet", "other", 0, 1).text:
        return True, "a damaged copy of the history hides the bans that follow it"
    if kept.name in lab.run("continue-without", "--fleet", "fleet", 0, 1).text:
        return True, "the operator is told to repeat the ban"
    need(until(lambda: lab.gets("game"), 30), "edge 2 does not serve")
    is_served = lab.gets("recalled")
    return is_served, f"the withdrawn title is {'' if is_served else 'not '}served"


verdict(*case(Lab()))
