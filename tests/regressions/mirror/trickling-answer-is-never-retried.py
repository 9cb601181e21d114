"""One answer of a mirror stalls, and brings a byte every 4 s. Every other request is answered at once.

Expected: the library, which reports that as silence, asks again and finishes. CONTROL=1 has that answer bring nothing.
"""

import time

from harness import CONTROL, MB, noise, say, verdict
from harness.cases.mirror import Studio, is_same, serve
from harness.folders import write

studio = Studio()
write("game-1", {"levels": noise(1, 20 * MB)})
studio.release("game-1")


def stall_once(handler, path):
    if not path.endswith("/1") or sum(asked == path for _, asked in server.requests) > 1:
        return False
    handler.send_response(200)
    handler.send_header("Content-Length", 8 * MB)
    handler.end_headers()
    with open(f"export/public{path}", "rb") as file:
        while True:
            handler.wfile.write(b"" if CONTROL else file.read(1))
            time.sleep(4)


server = serve(stall_once)
code, words = studio.get("live", "game", seconds=70)
say(words[-300:])
asked = sum(path.endswith("/1") for _, path in server.requests)
has_it = code == 0 and is_same("game-1", "game")
verdict(not has_it, f"after up to 70 s get's status was {code}, and it had asked {asked} times")
