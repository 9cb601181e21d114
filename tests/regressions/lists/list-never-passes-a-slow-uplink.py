"""A fleet has 16 healthy edges. An admin whose uplink carries 2 Mbit/s revokes a list of 16,000 identities of 64 bytes.
That is 1 MB, which the line carries in under 5 s.

Expected: the list is revoked.
With CONTROL=1 the list has 16,384 identities, which is exactly one whole part.
"""

import subprocess as sp
import time

from harness import CONTROL, ended, inside, sh, until, verdict
from harness.bridge import host
from harness.commands import write_list
from harness.provider import Provider


def case(lab):
    lab.found(16)
    size = 16_384 if CONTROL else 16_000
    host("admin", 200)
    sh("tc qdisc add dev eth0 root tbf rate 2mbit burst 16kb latency 200ms", on="admin")
    write_list("a", size, width=62)
    began, words = time.time(), inside("admin") + [lab.program, "revoke", "--file", "a", "--fleet", "fleet"]
    command = sp.Popen(words, stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
    status = ended(command, 130)
    command.kill()
    took, said = time.time() - began, command.stdout.read().strip().splitlines()[-1]
    assert all(until(lambda: lab.serves(edge), 10) for edge in lab.edges), "the fleet is unwell"
    count = len(lab.admin("revocations", quiet=True).out.splitlines())
    return (
        status != 0 or count != size,
        f"`revoke` exited {status} after {took:.0f} s, with {count} of {size} revoked and every edge serving: {said}",
    )


verdict(*case(Provider(slowest="10Mbit", fastest="50Mbit", threads=1)))
