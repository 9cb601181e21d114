"""On a link that is short, a home on a relay should get about what a title on a channel does.

Each link has nine wired homes with three titles, and three homes without multicast. The fluid bound is 1.32, so no
stretch may pass 2. CONTROL=1 makes the links wide enough for all.
"""

from harness.cases.homes import judge

judge(
    "relayed-homes-get-a-third-of-what-channels-do",
    control=(r'rate = "42Mbit"', 'rate = "120Mbit"'),
)
