"""An overloaded mirror answers 503, with a `Retry-After` that is a date two minutes ahead.

The install should leave it alone until then, as it does for the same wait in seconds, which CONTROL=1 sends.
"""

import time
from email.utils import formatdate

from harness import CONTROL, noise, verdict
from harness.cases.specs import Studio, serve
from harness.folders import write

studio = Studio()
write("game-1", {"data.pak": noise(1, 300_000)})
studio.release("game-1")
when = 120 if CONTROL else formatdate(time.time() + 120, usegmt=True)
server = serve(lambda handler, _: handler.answer(503, Retry_After=when))
studio.get("live", "game", "--wait", seconds=15)
verdict(len(server.requests) > 1, f"in 15 s the mirror was asked {len(server.requests)} times")
