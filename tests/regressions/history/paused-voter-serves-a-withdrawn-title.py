"""A lone voter that was only paused when the other edge went on without it served a withdrawn title as it woke.

Expected: it reads the archive first, so the consoles that wait for it get nothing.
"""

import signal
import time

from harness import need, until, verdict
from harness.lab import Lab


def case(lab):
    lab.init(2)
    lab.bring_up(0, 1)
    lab.publish("game", size=2000)
    lab.stop(1)
    lab.must("continue-without", "--fleet", "fleet", 1)
    get = ["get", "--fleet", "fleet", "--unicast-only", "--timeout", "6s", "game"]
    need(until(lambda: lab.run(*get, "--console", "early", "-o", "early").code == 0, 60), "the title is not served")
    lab.edges[0].send_signal(signal.SIGSTOP)
    lab.start(1)
    lab.must("continue-without", "--fleet", "fleet", 0)
    lab.must("withdraw", "--fleet", "fleet", "game")
    lab.stop(1)
    gets = [lab.spawn(*get, "--console", f"player-{n}", "-o", f"copy-{n}") for n in range(3)]
    time.sleep(0.3)
    lab.edges[0].send_signal(signal.SIGCONT)
    codes = [lab.finish(it, quiet=True).code for it in gets]
    return 0 in codes, f"the downloads exited {codes}"


verdict(*case(Lab()))
