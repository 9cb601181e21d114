"""A platform guards each build's folder in `titles` with a header, and leaves `names` and the marker open. A player
whose header has expired installs a branch, with the C library and with `get`.

Expected: the launcher hears within 10 s that the mirror denies it, renews its header and finishes, and `get` with no
header ends after its --timeout. CONTROL=1 asks for the build by its own name.
"""

from collections import Counter
from pathlib import Path

from harness import CONTROL, MB, ended, noise, say, verdict
from harness.cases.mirror import Studio, events_of, is_same, log_of
from harness.folders import write

studio = Studio()
write("game-1", {"levels": noise(1, 4 * MB)})
studio.release("game-1")
studio.nginx('location /titles/ { if ($http_authorization != "Bearer new") { return 403; } }')
name = "game-1" if CONTROL else "live"
launcher = studio.start_launcher(name, "by-c", "Authorization: Bearer old", "Authorization: Bearer new")
get = studio.start_get(name, "by-get", "--timeout 12s")
has_installed = ended(launcher, 40) == 0 and is_same("game-1", "by-c")
has_ended = ended(get, 0 if not has_installed else 30) is not None
say("The launcher's events, by kind and reason:", Counter((kind, reason) for _, kind, reason, _ in events_of("by-c")))
say("get said:", log_of("by-get"))
say("The mirror's answers:", Counter(line.split()[0] for line in Path("requests").read_text().splitlines()))
verdict(
    not has_installed or not has_ended,
    f"the launcher renewed its header and installed: {has_installed}; get --timeout 12s ended: {has_ended}",
)
