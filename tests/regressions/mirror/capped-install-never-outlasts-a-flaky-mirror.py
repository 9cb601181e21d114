"""A player installs 500 kB under a cap of 200 kbit/s, like that of an outage. The mirror answers every tenth request
with 503, and serves the rest.

Expected: the install ends in about half a minute. CONTROL=1 has the mirror fail every fifteenth.
"""

from harness import CONTROL, noise, say, verdict
from harness.cases.mirror import Studio, is_same, serve
from harness.folders import write

studio = Studio()
write("game-1", {"levels": noise(1, 500_000)})
studio.release("game-1")
server = serve(lambda handler, _: len(server.requests) % (15 if CONTROL else 10) == 0 and handler.answer(503))
code, words = studio.get("live", "game", "--wait --max-rate 200kbit", seconds=85)
say(words[-300:])
verdict(
    code != 0 or not is_same("game-1", "game"),
    f"after up to 85 s and {len(server.requests)} requests, get's status was {code}",
)
