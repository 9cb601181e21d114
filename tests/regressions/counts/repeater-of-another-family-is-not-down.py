"""Edges with only IPv4 do not wait for a live repeater's IPv6 address, which they can't probe.

CONTROL=1: the edges have both families.
"""

from harness import CONTROL, verdict
from harness.bridge import host, v4, v6
from harness.provider import Provider

lab = Provider(dual=CONTROL).found(1)
lab.start_repeater(host("repeater", 130, ipv6=True))
lab.set_map(f'repeaters = ["{v4(130)}:2268", "[{v6(130)}]:2268"]')
lab.publish("patch", options="--release-in 1h")
verdict(not lab.is_ready(seconds=15), f"it has {lab.status()['repeaters']}")
