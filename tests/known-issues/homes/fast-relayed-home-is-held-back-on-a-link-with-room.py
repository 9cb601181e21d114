"""A fast home on a relay should fill its line while its link has room.

Homes with and without multicast arrive over 50 s below links that could carry them all. The fluid bound is 1.06, so
no stretch may pass 1.3. CONTROL=1 makes the links so wide that no estimate of their load matters.
"""

from harness.cases.homes import judge

judge(
    "fast-relayed-home-is-held-back-on-a-link-with-room",
    control=(r'rate = "54Mbit"', 'rate = "200Mbit"'),
)
