"""The C example installs and updates a game by its mirror alone, by either of two fleets, across a move from one
provider to the other, and through a fleet's outage.

LAUNCHER names another launcher with the same arguments, such as the Rust example.
"""

import os
import re

from harness import MB, ROOT, bug, fine, noise, say, sh, wait_for
from harness.bridge import host, v4
from harness.c_library import FLAGS
from harness.folders import write
from harness.platform import ADDRESS_URL, MIRROR, Fleet, Platform, Player, move

LINES = "4Mbit..16Mbit"
HOMES = {"eastern": 200, "western": 208, "abroad": 240, "laptop": 201}

sh("cc", ROOT / "crates/tidecast-c/examples/launcher.c", *FLAGS, "-pthread", "-o", "launcher")
platform = Platform()
east = Fleet(platform, "east", [1], f"{v4(200)}/29", 'refuse_outsiders = true\noutage_wait = "5s"', lines=LINES)
west = Fleet(platform, "west", [2], f"{v4(208)}/29", lines=LINES)
for fleet in east, west:
    fleet.token_file("player").rename(f"{fleet.name}.token")
for home, n in HOMES.items():
    host(home, n)


def release(version, new_bytes):
    write(version, {"engine": noise("engine", 3 * MB), "data/levels": noise(version, new_bytes)})
    platform.release(version, "game", east, west)


def launch(home):
    words = "game", home, MIRROR, platform.key, ADDRESS_URL, "east", "west"
    return Player(home, [os.environ.get("LAUNCHER", "./launcher"), *words], home)


def expect(holds, what, player):
    if not holds:
        bug(f"{player.folder} {what}:\n{player.log()[-1500:]}")


for version in "v1", "v2":
    release(version, MB)
    before = platform.sent_to(HOMES["abroad"])
    players = {home: launch(home) for home in HOMES}
    for home, player in players.items():
        expect(player.has_installed(version), f"did not get {version}", player)
        expect(bool(platform.sent_to(HOMES[home])) == (home == "abroad"), "used the wrong source", player)
    expect('"east"' in players["eastern"].log(), "did not use its provider", players["eastern"])
    expect('"east"' not in players["western"].log(), "asked another's provider", players["western"])
    sent = platform.sent_to(HOMES["abroad"]) - before
    expect((sent < 2 * MB) == (version == "v2"), f"took {sent} bytes for {version}", players["abroad"])
say("Each home has installed and updated the game.")

SIZE = 24 * MB
release("v3", SIZE)


def await_more(player, percent):
    def shown():
        return max(map(int, re.findall(r"^(\d+)%", player.log(), re.MULTILINE)), default=0)

    wanted = shown() + percent
    wait_for(lambda: shown() >= wanted, 90, f"{player.folder} to get some of v3")
    return player


laptop = await_more(launch("laptop"), 20)
move("laptop", 209)
laptop.await_words('provider "west"', 15)
await_more(laptop, 20)
move("laptop", 241)
laptop.await_words("no provider serves", 15)
expect(laptop.has_installed("v3"), "did not finish after two moves", laptop)
expect(0 < platform.sent_to(241) < 0.8 * SIZE, f"took {platform.sent_to(241)} from the mirror", laptop)

eastern = await_more(launch("eastern"), 20)
east.kill()
expect(eastern.has_installed("v3", 60), "did not finish in the outage", eastern)
expect("at up to 750.00 Mbit/s" in eastern.log(), "did not have its edge's allowance", eastern)
expect(0 < platform.sent_to(200) < 0.9 * SIZE, f"took {platform.sent_to(200)} from the mirror", eastern)
fine(
    f"after two moves the mirror sent {platform.sent_to(241)} of {SIZE} bytes, and in the outage {platform.sent_to(200)}"
)
