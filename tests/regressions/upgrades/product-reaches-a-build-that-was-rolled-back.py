"""Under 0.6, kestrel's branch was rolled back from its own second build, and from a slip to a build of hawk.

Expected: `set-product` of the branch gives the second build its product too, so the branch can go there again. It
leaves hawk's build alone.
"""

import os

from harness import PROGRAM, verdict
from harness.commands import last_line
from harness.folders import publish, up

up.program = os.environ["TIDECAST_0_6"]
up.start()
for build in "hawk-1", "kestrel-1", "kestrel-2":
    publish(build, {"game.pak": build.encode()})
up.admin("branch set hawk-live hawk-1")
up.admin("branch set kestrel-live kestrel-1")
for build in "kestrel-2", "hawk-1":
    up.admin(f"branch set kestrel-live {build}")
    up.admin("branch back kestrel-live")
up.stop()
up.program = PROGRAM
up.start()
publish("other", {"game.pak": b"other"}, "--product", "other")
given = up.run("set-product --fleet fleet kestrel kestrel-live").text
wrong = [f"it said {given!r}"] if "kestrel-2" not in given or "hawk-1" in given else []
if (done := up.run("branch set --fleet fleet kestrel-live kestrel-2")).code:
    wrong.append(last_line(done))
verdict(wrong, "; ".join(wrong) or "the build that was rolled back has its product")
