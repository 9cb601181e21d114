"""A preload that was withdrawn keeps its room through the update to the build that took its place.

1. Install 1.0, and preload 2.0, which has 60 MiB. The studio withdraws 2.0, and then publishes 2.0.1.
2. Update to 2.0.1.

Expected: "an update to a later build deletes a preload that is withdrawn" (G22).
With CONTROL=1 the studio publishes one more build before the player updates.
"""

from harness import CONTROL, MB, bug, fine, noise
from harness.cases.installs import must_get, publish, room_of, start

old = {"main.pak": noise("pack", 5 * MB)}
new = {**old, "season-2.pak": noise("season", 60 * MB)}
lab = start()
publish(lab, "kestrel-1.0", old)
must_get("kestrel-1.0", "game", "--unicast-only")
publish(lab, "kestrel-2.0", new, "--preload")
must_get("kestrel-2.0", "game", "--unicast-only", "--preload")
lab.admin("withdraw kestrel-2.0", quiet=True)
for fix in range(1, 3 if CONTROL else 2):
    publish(lab, f"kestrel-2.0.{fix}", {**new, "fix": b"%d" % fix})
must_get(f"kestrel-2.0.{fix}", "game", "--unicast-only")
kept = room_of("game/.tidecast") // MB
if kept > 5:
    bug(f"after the update, .tidecast still takes {kept} MiB")
fine("the preload is gone")
