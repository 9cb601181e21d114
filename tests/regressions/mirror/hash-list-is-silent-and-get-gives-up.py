"""A player installs a build of 700 MB from a mirror at 24 kbit/s. Its hash list then takes 30 s, as that of 12 GB
does at a newcomer's 100 kbit/s in an outage. That of 48 GB takes two minutes.

Expected: the launcher in C gets an event at least every 10 s, and `get --timeout 15s` does not give up while bytes
come all the time. CONTROL=1 has a build of 20 MB.
"""

import os
import time
from pathlib import Path

from harness import CONTROL, MB, ended, say, sh, verdict
from harness.cases.mirror import Studio, events_of, log_of, serve

studio = Studio()
Path("game-1").mkdir()
with open("game-1/levels", "wb") as file:
    for _ in range(20 if CONTROL else 700):
        file.write(os.urandom(MB))
studio.release("game-1")
sh("rm -r game-1 export/private")


def slowly(handler, path):
    """Sends 3 kB a second to each connection."""
    if not hasattr(handler.wfile, "is_slow"):
        write = handler.wfile.write

        def drip(data):
            for at in range(0, len(data), 600):
                write(data[at : at + 600])
                time.sleep(0.2)

        handler.wfile.write, handler.wfile.is_slow = drip, True


serve(slowly)
launcher, get = studio.start_launcher("live", "by-c"), studio.start_get("live", "by-get", "--timeout 15s")
code = ended(get, 35)
time.sleep(0 if code is None else 18)
times = [at for at, *_ in events_of("by-c")] + [time.time()]
silence = max(after - before for before, after in zip(times, times[1:]))
say(log_of("by-get")[-300:], log_of("by-c")[:600])
verdict(silence > 10 or code is not None, f"the launcher heard nothing for {silence:.0f} s, and get exited {code}")
