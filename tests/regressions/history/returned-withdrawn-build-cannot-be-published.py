"""A build that returns as withdrawn binds its name but brings no index, so its own folder is refused for good.

1. Publish game-2 with a patch from game-1, and withdraw it.
2. Restore two edges and the archive from before that, and the third edge returns. (CONTROL=1 leaves this out.)
3. Withdraw game-1, and publish the same folder as game-2 again.

Expected (studios.md): that brings back a withdrawn build. A patch whose other build is gone stays withdrawn.
"""

import os
from pathlib import Path

from harness import CONTROL, need, verdict
from harness.commands import last_line
from harness.lab import Lab
from harness.outages import back_up, bring_back_edge_2, restore_without_edge_2


def case(lab):
    lab.init(3)
    lab.bring_up(0, 1, 2)
    shared = os.urandom(500_000)
    for name in "game-1", "game-2":
        Path(name).mkdir()
        Path(name, "data").write_bytes(shared + name.encode())
    lab.admin("publish", "game-1", "--name", "game-1")
    back_up(lab)
    lab.admin("publish", "game-2", "--name", "game-2", "--from", "game-1")
    lab.admin("withdraw", "game-2")
    if not CONTROL:
        restore_without_edge_2(lab)
        bring_back_edge_2(lab)
    lab.admin("withdraw", "game-1")
    again = lab.run("publish", "--fleet", "fleet", "game-2", "--name", "game-2")
    if again.code == 0:
        return False, "game-2 is published again"
    need("never changes its bytes" in again.text, "the publish failed for another reason")
    return True, last_line(again)


verdict(*case(Lab()))
