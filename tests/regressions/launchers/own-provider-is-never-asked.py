"""A launcher has two providers, and no address since the platform's URL is down. The first can't be reached from outside.

The manual says that providers are then tried in order. The second is never asked, and its stored ban is not looked
at, so a player whom it has revoked gets the game from the mirror. CONTROL=1 leaves the URL working.
"""

from harness import CONTROL, ended, need, noise, say, sh, verdict
from harness.bridge import host, v4
from harness.folders import write
from harness.platform import ADDRESS_URL, MIRROR, Fleet, Platform, Player

platform = Platform()
east = Fleet(platform, "east", [1], f"{v4(200)}/29")
west = Fleet(platform, "west", [2], f"{v4(208)}/29")
east.allow_newcomers("5s", "2Mbit")
write("game-1", {"levels": noise(1, 100_000)})
platform.release("game-1", "live", east, west)
sh(
    f"nft 'table ip wall {{ chain in {{ type filter hook input priority 0; ip saddr {v4(208)}/29 drop; }}; }}'",
    on="edge1",
)
west.token_file("banned")
west.admin("revoke banned")
home = host("home", 208)


def get(url):
    return platform.get(home, "live", "game", (east, "banned"), (west, "banned"), options=f"--address-url {url}")


need(ended((first := get(ADDRESS_URL)).process, 30) == 1 and "revoked" in first.log(), first.log())
url = ADDRESS_URL if CONTROL else f"{MIRROR}/down"
words = f"get live -o plain --address-url {url} --timeout 40s".split()
for fleet in east, west:
    words += "--profile", f"{fleet.name}.toml", "--token-file", fleet.token_file("good")
plain, banned = Player(home, [platform.program, *words], "plain"), get(url)
has_it, is_served = banned.has_installed("game-1", 40), plain.has_installed("game-1", 50)
say(banned.log(), plain.log())
verdict(
    has_it or not is_served, f"revoked player has the game: {has_it}; good player with no mirror is served: {is_served}"
)
