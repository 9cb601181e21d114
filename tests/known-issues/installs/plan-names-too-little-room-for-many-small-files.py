"""A plan names a small part of the room that a game of many small files takes, so the install is then refused.

1. Publish a game of 20,000 files of 200 bytes. Ask for a plan, and leave twice its room free on an ext4. Install.
2. Do the same for an update that adds 20,000 such files.

Expected: each fits, since a plan gives "the most" room that is needed (M12).
With CONTROL=1 the same bytes are in one file.
"""

from harness import CONTROL, bug, fine, noise
from harness.cases.installs import amount, ext4, get, leave, must_get, publish, start


def scripts(folder):
    tree = {f"{folder}/{n % 50}/{n}.lua": noise((folder, n), 200) for n in range(20_000)}
    return {f"{folder}.pak": b"".join(tree.values())} if CONTROL else tree


lab = start()
old = {"game.bin": noise("program", 1_000_000), **scripts("base")}
publish(lab, "kestrel-1.0", old)
publish(lab, "kestrel-1.1", {**old, **scripts("season-2")})
ext4("400M", "-N 100000")
refusals = []
for build in "kestrel-1.0", "kestrel-1.1":
    room = amount("need about {}", must_get(build, "disk/game/", "--dry-run"))
    leave(min(2 * room, 250_000_000))
    code, text = get(build, "disk/game/", "--unicast-only")
    if code:
        refusals.append(f"{build} was planned at {room} bytes, and with twice that: {text.strip().splitlines()[-1]}")
        leave(250_000_000)
        must_get(build, "disk/game/", "--unicast-only")
if refusals:
    bug("\n".join(refusals))
fine("both fitted in the room that their plans named")
