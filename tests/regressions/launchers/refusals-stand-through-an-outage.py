"""A player whom the provider has refused is not given the game by the mirror in an outage, even by a new process.

The mirror has every build, and a player who was never refused gets one there. A ban that is made as the fleet
returns ends a download from the mirror. An outsider goes there at once, and a cut-off edge sends nobody.
"""

import time

from harness import MB, bug, ended, fine, need, noise, say, sh, until
from harness.bridge import host, v4
from harness.folders import write
from harness.platform import Fleet, Platform

platform = Platform()
fleet = Fleet(platform, "east", [1, 2, 3], f"{v4(200)}/29", 'refuse_outsiders = true\noutage_wait = "5s"')
fleet.allow_newcomers("5s", "2Mbit")
for name, size in ("open", 100_000), ("gone", 100_000), ("later", 100_000), ("long", 40 * MB):
    write(f"{name}-1", {"levels": noise(name, size)})
    platform.release(f"{name}-1", name, *([] if name == "later" else [fleet]))
fleet.admin("import export/private/bundles/later-1 --release-in 1h")
fleet.admin("branch remove gone")
fleet.admin("withdraw gone-1")
fleet.token_file("revoked")
fleet.admin("revoke revoked")
fleet.token_file("unentitled", "--title another")
for identity in "newcomer", "banned-later":
    fleet.token_file(identity)
home, others, abroad = host("home", 200), host("others", 201), host("abroad", 240)

CASES = {
    "revoked": ("open", "has been revoked"),
    "withdrawn": ("gone-1", "has been withdrawn"),
    "unreleased": ("later-1", "not released"),
    "unentitled": ("open", "not for this title"),
}


def ask(identity, options):
    return platform.get(home, CASES[identity][0], identity, (fleet, identity), options=options)


outsider = platform.get(abroad, "open", "outsider", (fleet, "outsider"))
if not outsider.has_installed("open-1", 20) or "no edge" in outsider.log():
    bug(f"an outsider did not go straight to the mirror: {outsider.log()}")

for identity, player in {it: ask(it, "--timeout 3s") for it in CASES}.items():
    need(ended(player.process, 40) == 1 and CASES[identity][1] in player.log(), f"{identity}: {player.log()}")

# Edge 1 hears consoles and no other edge. The profile names only that one.
sh(
    f"nft 'table ip wall {{ chain in {{ type filter hook input priority 0; ip saddr {{ {v4(2)}, {v4(3)} }} drop; }}; }}'",
    on="edge1",
)
sh(
    f"nft 'add chain ip wall out {{ type filter hook output priority 0; ip daddr {{ {v4(2)}, {v4(3)} }} drop; }}'",
    on="edge1",
)
time.sleep(3)
sh(f"cp east.toml whole.toml; sed -i '/{v4(2)}:/d; /{v4(3)}:/d' east.toml")
beside = platform.get(others, "long", "beside-a-cut", (fleet, "newcomer"), options="--max-rate 30Mbit")
if not beside.has_installed("long-1") or platform.sent_to(201):
    bug(f"one cut-off edge passed for an outage: {beside.log()}")
sh("cp whole.toml east.toml")
sh("nft flush ruleset", on="edge1")

say("Two edges of three die, which leaves no majority.")
fleet.kill(2, 3)
time.sleep(3)
again = {identity: ask(identity, "--wait") for identity in CASES}
newcomer = platform.get(others, "open", "newcomer", (fleet, "newcomer"))
doomed = platform.get(others, "long", "banned-later", (fleet, "banned-later"), options="--wait")
if not newcomer.has_installed("open-1", 40) or "at up to 2.00 Mbit/s" not in newcomer.log():
    bug(f"a newcomer did not get the game at the profile's rate: {newcomer.log()}")
fleet.kill(1)
time.sleep(10)
for identity, player in again.items():
    if platform.sent_to(200) or "the mirror is not used" not in player.log() or ended(player.process, 0) is not None:
        bug(f"{identity} was not kept from the mirror: {player.log()}")

# It is kept from the edges until the ban stands, and can still reach the mirror.
doomed.await_words("comes from the mirror")
sh(
    f"nft 'table ip wall {{ chain in {{ type filter hook input priority 0; ip saddr {v4(1)}-{v4(3)} drop; }}; }}'",
    on=others,
)
fleet.start()
fleet.admin("revoke banned-later")
sh("nft flush ruleset", on=others)
if ended(doomed.process, 25) != 1 or "has been revoked" not in doomed.log():
    bug(f"a ban did not end a download from the mirror: {doomed.log()}")

fleet.admin("unrevoke revoked")
need(until(lambda: ask("revoked", "").has_installed("open-1"), 30), "the ban was not lifted")
fleet.kill()
sh("rm -r revoked")
if not (pardoned := ask("revoked", "")).has_installed("open-1", 40):
    bug(f"a player who has been served since is still kept from the mirror: {pardoned.log()}")
fine("no refused player reached the mirror")
