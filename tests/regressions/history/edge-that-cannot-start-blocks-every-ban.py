"""One edge that fails to start under too low a limit on memory makes the healthy majority refuse every ban.

1. Three edges with no limit have 30,000 revoked consoles.
2. One is restarted under a limit that has room for 24,194, and may exit. (CONTROL=1 only stops it.)
3. Revoke one console.

Expected: the majority revokes it, as 0.5 does. The refusal protects nothing, since that edge is past its limit already.
"""

import signal
import time

from harness import CONTROL, need, say, until, verdict
from harness.commands import write_list
from harness.lab import LIMITED, Lab, log_end


def case(lab):
    lab.init(3)
    lab.bring_up(0, 1, 2)
    lab.publish("game")
    write_list("list", 30_000)
    lab.must("revoke", "--fleet", "fleet", "--literal", "--file", "list", quiet=True)
    lab.stop(2, how=signal.SIGTERM)
    if not CONTROL:
        lab.wrappers[2] = LIMITED
        lab.start(2)
        until(lambda: lab.edges[2].poll() is not None, 20)
        say(log_end(2))
    time.sleep(25)
    need(until(lambda: lab.gets("game"), 60), "the majority does not serve")
    result = lab.run("revoke", "--fleet", "fleet", "cheat")
    lab.run("status", "--fleet", "fleet")
    return lab.gets("game", console="cheat"), f"revoke exited {result.code}"


verdict(*case(Lab()))
