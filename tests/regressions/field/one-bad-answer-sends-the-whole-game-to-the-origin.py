"""A warm cache that obeys `no-cache` has a game of 25 files. Its copy of the second has one wrong byte.

Expected: the install has the cache fetch that file again, and at most a few others. CONTROL=1 has the cache answer
that file once with 503 instead.
"""

from pathlib import Path

from harness import CONTROL, MB, need, verdict
from harness.cases.field import Studio, is_chunk, is_same, said, serve

studio = Studio()
studio.release("game-1", 199 * MB)
from_origin, is_bad = set(), True


def cache(request, path):
    global is_bad
    if not is_chunk(path):
        return False
    is_second = path.endswith("/1")
    if request.shuns_caches():
        from_origin.add(path)
        is_bad &= not is_second
    elif is_second and is_bad and CONTROL:
        is_bad = False
        return request.answer(503)
    elif is_second and is_bad:
        copy = bytearray(Path("export/public" + path).read_bytes())
        copy[5 * MB] ^= 1
        return request.send(bytes(copy))
    return False


serve(cache)
need(studio.get("copy") == 0 and is_same("game-1", "copy"), f"the install failed: {said('copy')}")
verdict(len(from_origin) > 8, f"{len(from_origin)} of the 25 files were sent past the cache to the origin")
