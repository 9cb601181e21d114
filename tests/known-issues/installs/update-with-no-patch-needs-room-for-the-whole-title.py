"""An update with no patch that changes just over half of a game asks for room for all of it.

1. Install 1.0, which has 20 packs of 10 MiB. 1.1 has no patch, and replaces 11 of them.
2. Leave a fifth more room than the plan names. Update.

Expected: it fits, since it needs room for "the changed pieces in their compressed form" and about 7% (G11), and a plan
gives the most room that is needed (M12). With CONTROL=1, 9 packs are replaced.
"""

from harness import CONTROL, MB, bug, fine, noise
from harness.cases.installs import amount, ext4, get, leave, must_get, publish, start

lab = start()
old = {f"data/{n}.pak": noise(n, 10 * MB) for n in range(20)}
new = {**old, **{f"data/{n}.pak": noise((n, "new"), 10 * MB) for n in range(9 if CONTROL else 11)}}
publish(lab, "kestrel-1.0", old)
publish(lab, "kestrel-1.1", new, "--no-patches")
ext4("600M")
must_get("kestrel-1.0", "disk/game", "--unicast-only")
room = amount("need about {}", must_get("kestrel-1.1", "disk/game", "--dry-run"))
leave(room * 6 // 5)
code, text = get("kestrel-1.1", "disk/game", "--unicast-only")
if code:
    bug(f"the plan named {room} bytes, and with a fifth more: {text.strip().splitlines()[-1]}")
fine("it fitted")
