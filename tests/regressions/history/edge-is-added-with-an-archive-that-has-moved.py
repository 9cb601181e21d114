"""`add-edge` from a folder that has missed a move must not give the new edge the old archive.

Nor may `seed-archive` from that folder move the archive back unasked, once the old place is deleted.
"""

from harness import sh, verdict
from harness.commands import last_line
from harness.lab import Lab


def case(lab):
    lab.init(1)
    lab.bring_up(0)
    sh("cp", "-a", "fleet", "copy")
    lab.must("seed-archive", "--fleet", "fleet", "--archive", lab.root / "second")
    lab.reinstall_in_turn(0)
    added = lab.run("add-edge", "--fleet", "copy", lab.host(1))
    if added.code != 1 or "has moved to second" not in added.text:
        return True, last_line(added)
    sh("rm", "-r", "fleet.archive")
    seeded = lab.run("seed-archive", "--fleet", "copy")
    return seeded.code != 1 or "has moved to second" not in seeded.text, last_line(seeded)


verdict(*case(Lab()))
