"""The folder is restored from before a studio of 0.6, which has a title and has not called since the upgrade.

Expected: its name is issued only with --no-other-studio, whether or not the fleet runs, and its first certificate
then stays good. A title that an admin has published since the upgrade needs no such word.
"""

import os

from harness import bug, need, until, verdict
from harness.commands import last_line
from harness.lab import Lab


def case(lab):
    def expect_refusal():
        issued = lab.run("certificate issue-studio --fleet fleet hawk --dir stranger")
        if issued.code == 0 or "it would get hawk-1" not in issued.text:
            bug(f"issuing it to a stranger: {last_line(issued)}")

    new, lab.program = lab.program, os.environ["TIDECAST_0_6"]
    lab.init(3)
    lab.bring_up(0, 1, 2)
    lab.back_up("fleet")
    lab.admin("certificate issue-studio hawk --dir hawk")
    lab.publish("hawk-1", fleet="hawk")
    lab.program = new
    lab.reinstall_in_turn(0, 1, 2)
    need(until(lambda: lab.status()["format"] == 2, 30), "the format did not rise")
    lab.publish("kite-1")
    lab.stop()
    lab.restore("fleet")
    expect_refusal()
    lab.start(0, 1, 2)
    need(lab.can_serve(60), "the fleet does not serve")
    expect_refusal()
    lab.admin("certificate issue-studio kite --dir kite")
    lab.admin("certificate issue-studio hawk --dir renewed --no-other-studio")
    withdrawal = lab.run("withdraw --fleet hawk hawk-1")
    return withdrawal.code != 0, f"with its first certificate: {last_line(withdrawal)}"


verdict(*case(Lab()))
