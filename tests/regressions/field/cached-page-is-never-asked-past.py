"""A site answers a missing file with its front page and status 200. A cache stands before it, keeps `titles` for ever
as the manual allows, and obeys `no-cache`. One player asks while the export is still being copied, so the cache keeps
the page for one file. The copy then ends.

Expected: that player, and the next, install the game. CONTROL=1 has the cache hold the file's first half instead.
"""

from pathlib import Path

from harness import CONTROL, MB, ended, verdict, wait_for
from harness.cases.field import Studio, is_chunk, is_same, said, serve

PAGE = b"<!doctype html><title>Games</title><div id=app></div>"
studio = Studio()
studio.release("game-1", 20 * MB)
(late,) = Path("export/public/titles").glob("*/*/1")
whole, kept = late.read_bytes(), {}
late.write_bytes(whole[: 4 * MB]) if CONTROL else late.unlink()


def cache(request, path):
    if not path.startswith("/titles/"):
        return False
    key, file = request.path, Path("export/public" + path)
    if key not in kept or request.shuns_caches():
        kept[key] = file.read_bytes() if file.is_file() else PAGE
    return request.answer(200, PAGE, Content_Type="text/html") if kept[key] is PAGE else request.send(kept[key])


serve(cache)
get = studio.start_get("first", "--wait")
wait_for(lambda: any(is_chunk(it) and it.endswith("/1") for it in list(kept)), 20, "a request for the late file")
late.write_bytes(whole)
first = ended(get, 30)
second = studio.get("second", "--timeout 15s", 30)
seen = f"the first exited {first}, and the second {second}: {said('second')}"
verdict(not is_same("game-1", "first") or not is_same("game-1", "second"), seen)
