"""A repeater that was paused starts sending again to a console that vanished long before.

1. A home with no multicast downloads through a repeater.
2. Pause the repeater. Three seconds later kill the console.
3. Wake the repeater 15 s after that, and count the channel packets that reach the home from then on.

Expected: none, as the console vanished over 13 s before. A new console is still served through the repeater.
With CONTROL=1 the repeater is not paused."""

import re
import signal
import time

from harness import CONTROL, MB, bug, fine, give_up, sh, until, wait_for
from harness.bridge import host, v4
from harness.consoles import Get
from harness.provider import Provider

lab = Provider(slowest="10Mbit", fastest="50Mbit").found(1)
home = host("home", 200)
sh("bridge link set dev p-home mcast_flood off")
lab.set_map(more=f'repeaters = ["{v4(130)}:2268"]')
repeater = lab.start_repeater(host("repeater", 130))
lab.title("game", 64 * MB)
neighbour = Get(lab, host("neighbour", 201), "game", "--max-rate 6Mbit")  # It keeps the channel going.
token = lab.token("player")
get = Get(lab, home, "game", "--max-rate 10Mbit", token)
wait_for(lambda: "provider's repeater" in get.log(), 20, "the console to use the repeater")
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
    on=home,
)


def count():
    return int(re.search(r"packets (\d+)", sh("nft list table ip watch", on=home))[1])


time.sleep(8)
if neighbour.process.poll() is not None:
    give_up("the channel did not last")
if late := count():
    bug(f"The repeater sent {late} channel packets to a console 16 to 25 s after it had vanished.")
Get(lab, home, "game", "--max-rate 10Mbit", token)
if not until(count, 20):
    bug("The repeater serves no new console.")
fine("The repeater sent the vanished console nothing, and served a new one.")
