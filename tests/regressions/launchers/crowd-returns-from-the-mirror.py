"""A crowd behind one full link loses every edge. It must stay within its allowances on the mirror, hear within 10 s
that the mirror has gone silent, and be back with the fleet within 30 s of its return, though the mirror's traffic is
at its limit meanwhile.

CROWD sets the number of consoles. The link has 1 Mbit/s for each, and each wants 8.
"""

import os
import re
import signal
import time

from harness import MB, bug, fine, noise, say, sh, until, wait_for
from harness.bridge import host, v4
from harness.folders import write
from harness.platform import Fleet, Platform, limit

CROWD = int(os.environ.get("CROWD", "16"))
LINK = CROWD * 1e6

platform = Platform()
fleet = Fleet(platform, "east", [1, 2, 3], f"{v4(200)}/29", 'outage_wait = "5s"', f"{CROWD}Mbit", "2Mbit..8Mbit")
write("v1", {"levels": noise("levels", 80 * MB)})
platform.release("v1", "game", fleet)
homes = host("homes", 200)
limit(homes, f"{CROWD}mbit")
sh(
    f"nft 'table ip tally {{ chain in {{ type filter hook input priority 0; ip saddr {v4(99)} counter; }}; }}'",
    on=homes,
)


def mirror_rate(seconds):
    def read():
        return time.time(), int(re.search(r"bytes (\d+)", sh("nft list ruleset", on=homes))[1])

    began, before = read()
    time.sleep(seconds)
    ended, after = read()
    return 8 * (after - before) / (ended - began)


def times_until(words, seconds):
    """The sorted times at which each console said these words once more. It is a bug if any does not."""
    began, before, times = time.time(), [it.log().count(words) for it in crowd], {}

    def have_all():
        for n, player in enumerate(crowd):
            if n not in times and player.log().count(words) > before[n]:
                times[n] = time.time() - began
        return len(times) == CROWD

    if not until(have_all, seconds):
        late = next(it for n, it in enumerate(crowd) if n not in times)
        bug(f"only {len(times)} of {CROWD} said {words!r} within {seconds} s:\n{late.log()[-1000:]}")
    times = sorted(times.values())
    say(f"{words!r}: first {times[0]:.1f} s, median {times[CROWD // 2]:.1f} s, last {times[-1]:.1f} s")
    return times


for n in range(CROWD):
    fleet.token_file(f"c{n}")
crowd = [
    platform.get(homes, "game", f"c{n}", (fleet, f"c{n}"), options="--wait --max-rate 8Mbit") for n in range(CROWD)
]
wait_for(lambda: all(" layer" in it.log() for it in crowd), 90, "the crowd to be on a channel")
time.sleep(8)
fleet.kill()
times_until("from the mirror at up to", 40)
allowed = sum(float(re.search(r"up to ([\d.]+) Mbit", it.log())[1]) * 1e6 for it in crowd)
time.sleep(4)
taken = mirror_rate(10)
say(
    f"The link has {LINK / 1e6:.0f} Mbit/s, the allowances are {allowed / 1e6:.1f}, and the mirror sends {taken / 1e6:.1f}."
)
if not LINK / 2 < allowed <= LINK or not allowed * 0.7 < taken <= LINK:
    bug("the mirror's traffic is not at its limit")

platform.nginx.send_signal(signal.SIGSTOP)
times_until("the mirror sends nothing", 10)
platform.nginx.send_signal(signal.SIGCONT)
if not until(lambda: mirror_rate(3) > allowed * 0.7, 40):
    bug("the crowd did not go on when the mirror woke")

fleet.start(wait=False)
returns = times_until("from the provider", 40)
if returns[-1] - returns[0] > 30:
    bug("the crowd returned too slowly")
time.sleep(2)
if (rate := mirror_rate(3)) > LINK / 50:
    bug(f"the mirror still sends {rate / 1e6:.1f} Mbit/s")
wait_for(lambda: all(" layer" in it.log().splitlines()[-1] for it in crowd), 40, "the crowd to be back on its channel")
fine(f"the crowd returned over {returns[-1] - returns[0]:.1f} s")
