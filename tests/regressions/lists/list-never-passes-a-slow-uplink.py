#!/usr/bin/env python3
"""A fleet has 16 healthy edges. An admin whose uplink carries 2 Mbit/s revokes a list of 16,000 identities of 64 bytes.
That is 1 MB, which the line carries in under 5 s.

Expected: the list is revoked.
With CONTROL=1 the list has 16,384 identities, which is exactly one whole part.
"""

import subprocess as sp
import time

from stress_lib import CONTROL, ended, run, sh, until, write_list


def case(fleet):
    fleet.found(16)
    size = 16_384 if CONTROL else 16_000
    fleet.host(50)
    sh("ip netns exec h50 tc qdisc add dev eth0 root tbf rate 2mbit burst 16kb latency 200ms")
    write_list("a", size, 64)
    began, words = time.time(), fleet.on(50) + [fleet.binary, "revoke", "--file", "a", "--fleet", "fleet"]
    command = sp.Popen(words, stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
    status = ended(command, 130)
    command.kill()
    took, said = time.time() - began, command.stdout.read().strip().splitlines()[-1]
    assert all(until(lambda: fleet.serves(edge), 10) for edge in fleet.edges), "the fleet is unwell"
    count = len(fleet.must("revocations").splitlines())
    return (
        status == 0 and count == size,
        f"`revoke` exited {status} after {took:.0f} s, with {count} of {size} revoked and every edge serving: {said}",
    )


run(case)
