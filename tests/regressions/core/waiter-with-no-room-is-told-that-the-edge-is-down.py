"""A console that is told to come back later for a release tells its application that the way to the edge is jammed or down.

1. An edge has ten places, so nine consoles may wait there for a release. Twelve ask for a title that is released in ten minutes.
2. The other three are refused with a time to retry, of up to a minute. The edge and the network stay healthy.

Expected: while that time runs, their applications hear of no fault.
With CONTROL=1 the edge has room for all.
"""

import time

from harness import CONTROL, need, verdict
from harness.cases.core import REFUSED, WAITING, Fleet, Player, home

lab = Fleet(settings={0: f"max_connections = {20 if CONTROL else 10}"}).found(1)
lab.publish("game", options="--release-in 10m")
on, began, players = home(lab), time.time(), []
for token in lab.token(*[f"console-{n}" for n in range(12)]).split():
    players.append(Player(lab, on, "game", token))
    time.sleep(0.2)
time.sleep(22)
need(all(it.events(REFUSED) for it in players), "a console was not told to wait")


def false_alarms(player):
    """What it was told of a wait that has no refusal, while the time that its last refusal named was still running."""
    until, alarms = 0, []
    for event in player.events():
        if event.kind == REFUSED:
            until = event.at + event.millis / 1000
        elif event.kind == WAITING and event.at < until:
            alarms.append(event.text)
    return alarms


misled = [it for it in players if false_alarms(it)]
for it in misled[:1]:
    print(it.story(began))
verdict(
    misled,
    f"{len(misled)} of 12 applications were told: {false_alarms(misled[0])[0]}" if misled else "None heard of a fault.",
)
