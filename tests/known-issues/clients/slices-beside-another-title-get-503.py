#!/usr/bin/env python3
"""nginx caches slices of 1 MiB in front of a gateway, on a line of 20 Mbit/s with no fault. While the gateway downloads
one title, four clients read another through nginx, each from its own offset. A slice gets 503, for which nginx cuts
its client off. CONTROL=1 leaves the first title out.

Usage, as root: slices-beside-another-title-get-503.py TIDECAST"""

import re
import time
from pathlib import Path

import clients_lib as lib
import gateway_lib as gateway

# The home's line must carry only the channels that it has joined.
lib.sh(
    "ip link set hub type bridge mcast_snooping 1 mcast_igmp_version 3 mcast_query_response_interval 10;"
    "ip link set hub type bridge mcast_querier 1"
)
lib.fleet(edges=1, slowest="10Mbit", fastest="20Mbit")
lib.title("patch", "80M")
lib.title("game", "100M")
lib.admin("status --wait 1m")
gateway.start(lib.admin("token home"))
lib.sh("bridge link set dev p-home fastleave on; tc qdisc add dev p-home root tbf rate 20mbit burst 16kb latency 50ms")
temps = "".join(f"{it}_temp_path {lib.W}/{it};" for it in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
Path("nginx.conf").write_text(
    f"""user root; daemon off; pid {lib.W}/pid; error_log stderr; events {{}}
http {{ {temps} proxy_cache_path {lib.W}/slices keys_zone=slices:1m; access_log off;
  server {{ listen 127.0.0.1:8080; location / {{
    slice 1m; proxy_cache slices; proxy_cache_key $uri$slice_range; proxy_cache_valid 206 1h; proxy_cache_lock on;
    proxy_set_header Range $slice_range; proxy_http_version 1.1; proxy_pass http://127.0.0.1:4480; }} }} }}"""
)
lib.spawn("home", ["nginx", "-e", "stderr", "-c", f"{lib.W}/nginx.conf"], "nginx.log")
lib.until(Path("pid").exists, 20, "nginx")
if not lib.CONTROL:
    lib.spawn("home", ["curl", "-fsS", "-o", "/dev/null", gateway.URL + "game"], "game.log")
time.sleep(6)
commands = [f"curl -fsS -r {n * (20 << 20)}- -o /dev/null 127.0.0.1:8080/patch" for n in range(4)]
curls = [lib.spawn("home", it.split(), "curl.log") for it in commands]
lib.until(lambda: any(it.poll() for it in curls) or all(it.poll() == 0 for it in curls), 300, "the clients")
codes, refusals = [it.poll() for it in curls], set(re.findall(r'"/patch" status=503 problem=(.*)', gateway.log()))
if any(codes) and not refusals:
    lib.give_up(f"curl failed with no 503: {codes}")
lib.verdict(any(codes), f"curl's exit codes: {codes}; the gateway's 503s: {sorted(refusals)}")
