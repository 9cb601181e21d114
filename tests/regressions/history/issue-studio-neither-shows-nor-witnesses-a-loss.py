"""`certificate issue-studio` changes the history, but neither updates the folder's copy nor compares with it.

1. Back up the edges and the archive, issue a studio, and restore them. `status` should exit 1.
2. Lose a withdrawal in the same way, and issue another studio. That should exit 1.

CONTROL=1 makes both changes with `token-key rotate`.

Expected (C10, backup.md): "`status` and each change update another copy... They exit 1 if the fleet lacks an entry".
"""

from harness import CONTROL, need, verdict
from harness.lab import Lab

MACHINES = "host-0", "host-1", "host-2", "fleet.archive"


def change(name):
    words = "token-key rotate" if CONTROL else f"certificate issue-studio {name} --dir {name}"
    return lab.run(f"{words} --fleet fleet").code


def restore():
    lab.stop()
    lab.restore(*MACHINES)
    lab.start(0, 1, 2)
    need(lab.can_serve(30, "ana"), "the restored fleet does not serve")


lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
lab.admin("certificate issue-admin ana --dir ana")
lab.publish("game")
lab.back_up(*MACHINES)
need(change("hawk") == 0, "the change failed")
restore()
after_loss = lab.run("status --fleet fleet", quiet=True).code
lab.run("withdraw game --fleet fleet")
restore()
need(lab.run("status --fleet fleet", quiet=True).code == 1, "status misses the lost withdrawal")
during_loss = change("owl")
seen = f"status exited {after_loss} after the change was lost, and the change exited {during_loss} after another was"
verdict(0 in (after_loss, during_loss), seen)
