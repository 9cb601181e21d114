"""`status` deleted the folder's record of a ban that the fleet had lost, and exited 0.

1. With edge 2 off and the archive away, withdraw two titles. That exits 3, with the bans in force.
2. Lose edges 0 and 1, and go on without them from a copy of the folder that lacks the bans.
3. Run `status` with the folder that has them, rotate the token key, seed the archive, and then repeat the bans one by one.

Expected: each command fails and names the titles, until both are withdrawn again.
"""

from harness import need, sh, until, verdict
from harness.lab import Lab


def case(lab):
    def withdraw(title):
        return lab.run("withdraw", "--fleet", "fleet", title)

    lab.init(3)
    lab.bring_up(0, 1, 2)
    for title in ("recalled", "leaked"):
        lab.publish(title)
    sh("cp", "-a", "fleet", "laptop")
    lab.stop(2)
    sh("mv", "fleet.archive", "away")
    need(withdraw("recalled").code == withdraw("leaked").code == 3, "the bans did not wait for the archive")
    lab.stop(0, 1)
    sh("mv", "away", "fleet.archive")
    lab.start(2)
    lab.must("continue-without", "--fleet", "laptop", 0, 1)
    need(lab.can_serve(30, "laptop"), "edge 2 does not serve")
    for _ in range(2):
        status = lab.run("status", "--fleet", "fleet")
        if status.code == 0 or "the title leaked, the title recalled" not in status.text:
            return True, "status is silent"
    if "token.key is now" not in lab.run("token-key", "rotate", "--fleet", "fleet").text:
        return True, "a rotation is only half made"
    seeded = lab.run("seed-archive", "--fleet", "fleet")
    need("has the history" in seeded.text, "the archive was not seeded")
    if seeded.code == 0 or "the title leaked" not in seeded.text:
        return True, "a seeding ends well"
    first = withdraw("leaked")
    if first.code != 1 or "the title recalled" not in first.text or "the title leaked" in first.text:
        return True, "the first repeat does not name the ban that is left"
    is_over = withdraw("recalled").code == 0 and until(lambda: lab.run("status", "--fleet", "fleet").code == 0, 30)
    return not is_over or (lab.root / "fleet/history-unconfirmed").exists(), "both bans are repeated"


verdict(*case(Lab()))
