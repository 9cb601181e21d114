"""Studios that 0.6 issued keep their names and titles through a rolling upgrade, and are then kept apart.

1. On 0.6, issue `hawk-forge` and `kite`. Both publish one file, which edges store once.
2. Upgrade two edges of three. A studio's upload must be refused with the cause, as before that, and its withdrawal must work.
3. Upgrade the last. Both programs publish, each studio into a copy of its own, and every title downloads.
4. Put back the folder's record from before the studios, and issue `hawk`.

Expected: that is refused, though the operator says that there is no other studio.
"""

import os
import shutil
from pathlib import Path

from harness import bug, need, until, verdict
from harness.commands import last_line
from harness.lab import Lab


def case(lab):
    def publish(studio, name):
        shutil.copy("file", f"{name}.bin")
        return lab.run(f"publish --fleet {studio} file --name {name} --unchecked")

    def copies():
        return [len(list(Path(f"host-{n}/data/objects").rglob("data"))) for n in range(3)]

    old, new = os.environ["TIDECAST_0_6"], lab.program
    lab.program = old
    lab.init(3)
    lab.bring_up(0, 1, 2)
    Path("file").write_bytes(os.urandom(300_000))
    shutil.copy("fleet/certificates.toml", "backup")
    for studio in "hawk-forge", "kite":
        lab.admin(f"certificate issue-studio {studio} --dir {studio}")
        need(all(publish(studio, f"{studio}-{n}").code == 0 for n in (0, 1)), "0.6 could not publish")
    lab.program = new
    refusal = publish("kite", "kite-2")
    if "upgrade every edge" not in refusal.text:
        bug(f"an upload to edges of 0.6: {last_line(refusal)}")
    lab.reinstall_in_turn(0, 1)
    for lab.program in old, new:
        refusal = publish("kite", "kite-2")
        if refusal.code == 0 or "once every edge can read it" not in refusal.text:
            bug(f"an upload beside an edge of 0.6: {last_line(refusal)}")
    lab.must("withdraw --fleet kite kite-0")
    lab.reinstall_in_turn(2)
    need(until(lambda: publish("kite", "kite-1").code == 0, 30), "the format did not rise")
    if copies() != [1, 1, 1]:
        bug(f"a repeat of an old title left {copies()} copies")
    for lab.program, studio in (old, "hawk-forge"), (new, "kite"):
        if publish(studio, f"{studio}-2").code != 0:
            bug(f"{studio} can't publish")
    if not until(lambda: copies() == [3, 3, 3], 20):
        bug(f"the edges have {copies()} copies")
    for name in "hawk-forge-1", "hawk-forge-2", "kite-1", "kite-2":
        if not lab.gets(name):
            bug(f"{name} can't be downloaded")
    lab.reinstall_in_turn(0, 1, 2)
    shutil.copy("backup", "fleet/certificates.toml")
    issued = lab.run("certificate issue-studio --fleet fleet hawk --dir hawk --no-other-studio")
    return "would overlap those of studio-hawk-forge" not in issued.text, last_line(issued)


verdict(*case(Lab()))
