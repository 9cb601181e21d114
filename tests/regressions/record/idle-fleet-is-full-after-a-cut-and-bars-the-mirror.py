"""A fleet with two dozen consoles does not keep launchers from the mirror by calling itself full.

Twenty launchers install a build. The edges' network fails for 18 s, so they turn to the mirror. It is back for 5 s, in which four more
launchers start, and then fails again. The fleet has no limit on consoles and bans nobody, so each launcher must use the mirror in the second outage.
CONTROL=1 leaves the first outage out.
"""

import time

from harness import CONTROL, MB, need, noise, say, sh, until, verdict
from harness.bridge import host, v4
from harness.folders import write
from harness.platform import Fleet, Platform

EDGES, EARLY, LATE = [1, 2, 3], range(200, 220), range(220, 224)

platform = Platform()
fleet = Fleet(platform, "east", EDGES, f"{v4(192)}/26", 'outage_wait = "5s"', lines="3Mbit..4Mbit")
fleet.allow_newcomers("5s", "4Mbit")
write("game-1", {"levels": noise("game", 45 * MB)})
platform.release("game-1", "game", fleet)
for n in [*EARLY, *LATE]:
    host(f"home{n}", n)
    fleet.token_file(f"player{n}")


def launch(numbers):
    options = "--wait --max-rate 4Mbit"
    return {n: platform.get(f"home{n}", "game", f"game{n}", (fleet, f"player{n}"), options=options) for n in numbers}


def set_network(works):
    hooks = "chain in { type filter hook input priority 0; iifname eth0 drop; };"
    hooks += "chain out { type filter hook output priority 0; oifname eth0 drop; };"
    for n in EDGES:
        sh("nft", "flush ruleset" if works else f"table ip wall {{ {hooks} }}", on=f"edge{n}")
    say("The edges' network", "works." if works else "fails.")


players = launch(EARLY)
need(until(lambda: platform.status("east")["members"] == len(EARLY), 30), "the launchers are not on the channel")
time.sleep(3)
if not CONTROL:
    set_network(False)
    time.sleep(18)
    set_network(True)
    need(platform.can_serve(20, "east"), "the fleet did not return")
time.sleep(1.5)
players |= launch(LATE)
time.sleep(3)
set_network(False)
time.sleep(8)
before = {n: platform.sent_to(n) for n in players}


def kept_away():
    return [n for n in players if platform.sent_to(n) == before[n]]


until(lambda: not kept_away(), 27)
said = [line for n in kept_away()[:1] for line in players[n].log().splitlines() if line.startswith("Now")][-1:]
verdict(
    kept_away(),
    f"35 s into the outage, {len(kept_away())} of {len(players)} launchers take nothing from the mirror. {said}",
)
