"""Homes whose Wi-Fi is no use for multicast must finish by a relay, though neighbours keep their link full.

Two links are filled by videos and Cubic. Below each are five wired homes, and four with a basic rate of 250 kbit/s
on lines of 6 to 9 Mbit/s. Every console must finish in 130 s, which is about four times what a Wi-Fi home needs, and
none may be silent for 10 s. CONTROL=1 leaves out the neighbours.
"""

from harness.cases.homes import judge

judge(
    "wifi-homes-below-a-busy-link-never-finish",
    control=(r"^neighbours = .*$", ""),
)
