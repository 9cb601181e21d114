#!/usr/bin/env python3
"""A forced revocation that exited 3 waits 30 s and exits 1 when it is run again, with nothing changed.

Revoke one of two edges twice (CONTROL=1: one of three).

Expected: the same exit code both times.
"""

from moving_lib import CONTROL, main, need


def case(lab):
    edges = range(3 if CONTROL else 2)
    lab.init(len(edges))
    lab.bring_up(*edges)
    first, second = (lab.run("certificate", "revoke", "--fleet", "fleet", "edge-1", "--force").code for _ in range(2))
    need(first in (0, 3), "the first revocation failed")
    return first != second, f"it exited {first}, and then {second}"


main(case)
