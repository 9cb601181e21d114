"""A mirror spoils two in five of its answers, each in a way that a seed draws. Players install and update from it, with
and without a cap, and through an nginx that caches whatever it is given until a request says `no-cache`.

Expected: all end with the right build, since curl with retries could have fetched every file. SEED names another seed.
"""

import os
import random
import re
import socket
import struct
from collections import Counter
from pathlib import Path

from harness import MB, background, bug, ended, fine, need, noise, wait_for
from harness.cases.mirror import URL, Studio, is_same, log_of, serve
from harness.folders import write

PAGE = b"<html>" + b"Our games. " * 3000
CACHE = """daemon off; master_process off; user root; pid cache.pid; events {}
http {
  log_format short $upstream_cache_status; access_log cache-status short;
  client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
  proxy_cache_path cache keys_zone=all:1m;
  server {
    listen 127.0.0.1:8444 ssl; ssl_certificate own.pem; ssl_certificate_key own.key;
    location / { proxy_pass https://127.0.0.1:8443; }
    location /titles/ {
      proxy_pass https://127.0.0.1:8443; proxy_cache all; proxy_cache_valid 200 1y; proxy_force_ranges on;
      proxy_cache_bypass $http_cache_control;
    }
  }
}"""


def unmeasured(handler, body, kind="application/octet-stream"):
    handler.send_response(200)
    handler.send_header("Transfer-Encoding", "chunked")
    handler.send_header("Content-Type", kind)
    handler.end_headers()
    handler.wfile.write((b"%x\r\n%s\r\n" % (len(body), body) if body else b"") + b"0\r\n\r\n")


def reset(handler, _):
    handler.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    handler.close_connection = True


def cut(handler, data):
    handler.send_response(200)
    handler.send_header("Content-Length", len(data))
    handler.end_headers()
    handler.wfile.write(data[: len(data) // 2])
    handler.close_connection = True


def widen(handler, data):
    if not (asked := re.fullmatch(r"bytes=(\d+)-(\d+)", handler.headers.get("Range", ""))):
        return handler.answer(200, data)
    first, last = int(asked[1]) & ~0xFFFF, int(asked[2])
    return handler.answer(206, data[first : last + 1], Content_Range=f"bytes {first}-{last}/{len(data)}")


FAULTS = {
    "reset": reset,
    "cut": cut,
    "widened": widen,
    "whole": lambda handler, data: handler.answer(200, data),
    "unmeasured": unmeasured,
    "page": lambda handler, _: unmeasured(handler, PAGE, "text/html"),
    "busy": lambda handler, _: handler.answer(503),
    "limited": lambda handler, _: handler.answer(429, Retry_After=1),
    "denied": lambda handler, _: handler.answer(403),
    "missing": lambda handler, _: handler.answer(404),
}
PART_FAULTS = {"zeros": lambda handler, data: handler.answer(200, bytes(len(data)))}
seed, asked, drawn = os.environ.get("SEED", "1"), Counter(), Counter()


def meddle(handler, path):
    """Each file has its own draws, so the order of requests changes none."""
    asked[path] += 1
    draw, file = random.Random(f"{seed} {path} {asked[path]}"), Path("export/public" + path)
    if draw.random() > 0.4 or not file.is_file():
        return False
    name, fault = draw.choice([*(FAULTS | (PART_FAULTS if path.startswith("/titles/") else {})).items()])
    drawn[name] += 1
    fault(handler, file.read_bytes())
    return True


studio = Studio()
for n in 1, 2:
    write(f"game-{n}", {"engine": noise(0, 18 * MB), "levels": noise(n, 2 * MB)})
serve(meddle)
Path("cache.conf").write_text(CACHE)
background(["nginx", "-p", studio.root, "-c", "cache.conf", "-e", "stderr"], "cache.log")
wait_for(lambda: socket.socket().connect_ex(("127.0.0.1", 8444)) == 0, 20, "nginx")
CACHED, CAP = "https://127.0.0.1:8444", "--max-rate 24Mbit"
PLAYERS = {"direct": (URL, ""), "capped": (URL, CAP), "cached": (CACHED, ""), "cached-and-capped": (CACHED, CAP)}
for build in "game-1", "game-2":
    studio.release(build)
    running = {it: studio.start_get("live", it, f"--wait {cap}", url) for it, (url, cap) in PLAYERS.items()}
    for folder, process in running.items():
        if ended(process, 200) != 0 or not is_same(build, folder):
            bug(f"{folder} did not get {build} after the faults {dict(drawn)}: {log_of(folder)[-600:]}")
need(drawn and "HIT" in Path("cache-status").read_text(), "no fault was drawn, or the cache was not used")
fine(f"all installs ended after the faults {dict(drawn)}")
