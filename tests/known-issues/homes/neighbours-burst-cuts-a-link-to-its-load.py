"""A burst of the neighbours' should not cut a link down to what a few slow homes were taking.

Five slow homes take about 2 Mbit/s of each link of 70, beside neighbours whose traffic comes and goes. Three fast homes
then start together. No stretch may pass 2.9, since 0.6 has 2.42. CONTROL=1 leaves out the neighbours.
"""

from harness.cases.homes import judge

judge(
    "neighbours-burst-cuts-a-link-to-its-load",
    control=(r"^neighbours = .*$", ""),
)
