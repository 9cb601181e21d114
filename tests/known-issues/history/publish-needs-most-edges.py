"""`publish` fails while the fleet serves, if half of the edges that keep titles are down.

1. Start two edges that serve, and one that only votes.
2. Stop one that serves (CONTROL=1: don't), and publish.

Expected: most voters are up, so the title is published.
"""

from pathlib import Path

from harness import CONTROL, need, verdict
from harness.commands import last_line
from harness.lab import Lab


def case(lab):
    lab.init(2, "--voter", lab.host(2))
    lab.bring_up(0, 1, 2)
    if not CONTROL:
        lab.stop(1)
    need(lab.can_serve(60), "the fleet does not serve")
    Path("game.bin").write_bytes(bytes(1000))
    result = lab.run("publish", "--fleet", "fleet", "game.bin", "--name", "game", "--unchecked", timeout=300)
    need(result.code != 2, result.text)
    return result.code != 0, last_line(result)


verdict(*case(Lab()))
