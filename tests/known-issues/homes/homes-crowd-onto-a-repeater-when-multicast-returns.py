"""Homes that start during an outage of multicast should take it natively once it returns.

Multicast is cut for the first 14 s, a relay stands in, and the provider has a repeater with room for five of the
sixteen homes. No stretch may pass 1.35, since 0.6 has 1.14. CONTROL=1 leaves out the outage.
"""

from harness.cases.homes import judge

judge(
    "homes-crowd-onto-a-repeater-when-multicast-returns",
    control=(r"^event = .*$", ""),
)
