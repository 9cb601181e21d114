"""A confirmed `unrevoke` is undone by an older ban, from edges that were wrongly declared off.

1. Edges 0 and 1 are cut off from edge 2 and the archive, and the fleet goes on without them.
2. Another admin, who reaches only those two, repeats a ban. It exits 3.
3. Later, the ban is lifted at edge 2, which has made no entry since. The cut then ends.

Expected: the console stays in. CONTROL=1 makes another change before the `unrevoke`.
"""

import time

from harness import CONTROL, need, sh, until, verdict
from harness.lab import Lab

lab = Lab()
LOST, KEPT = f"{{{lab.host(0)}, {lab.host(1)}}}", lab.host(2)


def cut(hidden_from_admins):
    pairs = (LOST, KEPT), (KEPT, LOST), ("127.0.0.1", hidden_from_admins)
    rules = " ".join(f"ip saddr {source} ip daddr {target} drop;" for source, target in pairs)
    sh("nft", "flush ruleset")
    sh("nft", f"table inet cut {{ chain input {{ type filter hook input priority 0; {rules} }}; }}")


def on_lost_archives(*words):
    for n in 0, 1:
        sh("nsenter", "-t", lab.edges[n].pid, "-m", *words, lab.root / "fleet.archive")


def is_banned():
    get = "get --fleet fleet --unicast-only --timeout 8s game -o copy --console bob"
    return "evoked" in lab.run(get, quiet=True).text


lab.init(3)
lab.wrappers = {n: ["unshare", "-m"] for n in (0, 1)}
lab.bring_up(0, 1, 2)
lab.publish("game")
lab.admin("certificate issue-admin ana --dir ana")
lab.admin("revoke bob")
on_lost_archives("mount", "-t", "tmpfs", "-o", "ro", "none")
cut(LOST)
time.sleep(5)
lab.admin("continue-without 0 1")
need(lab.can_serve(30), "edge 2 does not serve")
time.sleep(3)
cut(KEPT)
need(lab.run("revoke --fleet ana bob").code == 3, "the ban did not exit 3")
time.sleep(5)
cut(LOST)
if CONTROL:
    lab.publish("other")
lab.admin("unrevoke bob")
need(lab.gets("game", "bob"), "the console is refused already")
sh("nft", "flush ruleset")
on_lost_archives("umount", "-l")
need(until(lambda: len(lab.status()["voters"]) == 3, 60), "the two edges have not come back")
is_back = until(is_banned, 10, 1)
verdict(is_back, f"the ban is back: {is_back}")
