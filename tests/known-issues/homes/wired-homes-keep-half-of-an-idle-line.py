"""A console should not take the queue of its provider's link for another download in its home.

Neighbours' videos and Cubic keep a queue on each link, and the homes have no other traffic. The fluid bound is 1.06,
so the median stretch may not pass 1.35, nor any 1.7. CONTROL=1 leaves out the neighbours.
"""

from harness.cases.homes import judge

judge(
    "wired-homes-keep-half-of-an-idle-line",
    control=(r"^neighbours = .*$", ""),
)
