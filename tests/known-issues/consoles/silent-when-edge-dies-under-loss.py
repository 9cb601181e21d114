#!/usr/bin/env python3
"""A console with working unicast must get data or a refusal at least every 10 s.

Two of five edges die just as the homes' lines begin to lose a third of their packets in bursts, each way. Every console should hear
from a live edge within 10 s. It is a matter of chance, so this tries 30 consoles three times.

    silent-when-edge-dies-under-loss.py TIDECAST C_LIBRARY_PREFIX      CONTROL=1 leaves the loss out. BURST (100) is in packets, and 1 is random
"""

import os
import random
import time

from history_lib import CONTROL, main

BURST = int(os.environ.get("BURST", 100))


def case(lab):
    lab.fleet(5, lines=("400kbit", "500kbit"))
    lab.publish("patch", 8)
    homes, worst = [lab.host(100 + number, "500kbit") for number in range(30)], []
    idle = lab.idle()
    for turn in range(3):
        dead = [turn, (turn + 2) % 5]
        lab.hub("rm -f copy*")
        consoles = [
            lab.console(f"home{turn}-{number}", "patch", homes[number], unicast=number < 20) for number in range(30)
        ]
        assert lab.until(lambda: time.sleep(0.5) or all(console.events("data") for console in consoles), 30)
        time.sleep(1)
        if not CONTROL:

            def pick():
                return (
                    f"inc mod {3 * BURST} offset 0 {(start := random.randrange(2 * BURST))}-{start + BURST - 1}"
                    if BURST > 1
                    else "random mod 3 0"
                )

            rules = "".join(
                f" ether type ip {way} port{home} numgen {pick()} drop\n"
                for way in ("iifname", "oifname")
                for home in homes
            )
            (lab.dir / "loss.nft").write_text(
                f"table bridge loss {{\n chain lines {{\n type filter hook forward priority 0;\n{rules} }}\n}}\n"
            )
            lab.hub("nft -f loss.nft")
        lab.kill(*dead)
        time.sleep(20)
        silences = sorted((round(console.silence(time.time()), 1) for console in consoles), reverse=True)
        lab.say(f"the longest silences are {silences[:5]} s")
        worst += silences
        for console in consoles:
            console.process.kill()
        lab.hub("nft flush ruleset")
        lab.start(*dead)
        lab.ready()
    return (
        max(worst) > 10,
        f"{sum(quiet > 10 for quiet in worst)} of {len(worst)} consoles were silent for over 10 s, and the longest for {max(worst)} s; {idle()}",
    )


main(case)
