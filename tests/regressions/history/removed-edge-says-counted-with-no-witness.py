"""Downloads that finish at an edge just after `remove-edge` are counted.

1. Four edges, and 24 consoles that each download a small title again and again.
2. As edges.md says: run `remove-edge 0`, and then stop it (CONTROL=1: it is only stopped).

Expected (`Counted` waits for a copy at another edge): `completed` is the number of downloads that exited 0.
"""

import os
import signal
import threading
import time

from harness import CONTROL, need, until, verdict
from harness.lab import Lab


def case(lab):
    def console(number):
        while not is_over.is_set():
            copy = f"copy-{number}"
            words = "--fleet", "fleet", "--unicast-only", "--max-rate", "2Mbit", "game", "-o", copy
            if lab.run("get", *words, quiet=True).code == 0:
                finished.append(number)
                os.unlink(copy)

    def counted():
        return lab.status()["titles"][0]["completed"]

    lab.init(4)
    lab.bring_up(0, 1, 2, 3)
    lab.publish("game", size=200_000)
    need(until(lambda: len(lab.status()["titles"][0]["held_by"]) == 4, 30), "a copy is missing")
    is_over, finished = threading.Event(), []
    consoles = [threading.Thread(target=console, args=(n,)) for n in range(24)]
    for thread in consoles:
        thread.start()
        time.sleep(0.05)
    need(until(lambda: len(finished) >= 24, 60), "nothing is downloaded")
    if not CONTROL:
        lab.must("remove-edge", "--fleet", "fleet", 0)
    time.sleep(3)
    lab.stop(0, how=signal.SIGTERM)
    is_over.set()
    for thread in consoles:
        thread.join()
    is_right = until(lambda: counted() == len(finished), 10)
    return not is_right, f"{len(finished)} downloads finished, and status counts {counted()}"


verdict(*case(Lab()))
