#!/usr/bin/env python3
"""A repeater that was paused starts sending again to a console that vanished long before.

1. A home with no multicast downloads through a repeater.
2. Pause the repeater. Three seconds later kill the console.
3. Wake the repeater 15 s after that, and count the channel packets that reach the home from then on.

Expected: none, as the console vanished over 13 s before. A new console is still served through the repeater.
With CONTROL=1 the repeater is not paused."""

import re
import signal
import time

from access_lib import CONTROL, NET, Fleet, Get, T, bug, good, host, sh, spawn, until, void

fleet, home = Fleet(), host(10, multicast=False)
fleet.name_repeaters(f"{NET}20:2268")
repeater = spawn(host(20), f"{T} repeater --upstream eth0 --serve {NET}0/24", "repeater.log")
fleet.publish("game", 64 * 1024)
neighbour = Get(host(11), "game", fleet.token("neighbour"), "--max-rate 6Mbit")  # It keeps the channel going.
get = Get(home, "game", fleet.token("player"), "--max-rate 10Mbit")
if not until(lambda: "repeater" in get.said(), 20):
    void(f"the console did not use the repeater: {get.last_words()}")
time.sleep(2)
if not CONTROL:
    repeater.send_signal(signal.SIGSTOP)
time.sleep(3)
get.process.kill()
time.sleep(15)
repeater.send_signal(signal.SIGCONT)
time.sleep(1.5)
sh(
    "nft 'table ip watch { chain in { type filter hook prerouting priority 0; udp sport 2268 meta length gt 1000 counter; }; }'",
    home,
)


def count():
    return int(re.search(r"packets (\d+)", sh("nft list table ip watch", home))[1])


time.sleep(8)
if neighbour.process.poll() is not None:
    void("the channel did not last")
if late := count():
    bug(f"The repeater sent {late} channel packets to a console 16 to 25 s after it had vanished.")
Get(home, "game", "player.token", "--max-rate 10Mbit")
if not until(count, 20):
    bug("The repeater serves no new console.")
good("The repeater sent the vanished console nothing, and served a new one.")
