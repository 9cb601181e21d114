"""A fleet's archive is a bucket, and the line to it carries 4 Mbit/s. The operator sets a map of 199,000 links.

Its 19 MB take 40 s on that line. The map should then be confirmed, and so should a ban that follows it.
CONTROL=1 sets AWS_TIMEOUT for the edge, which lifts the S3 library's own limit on a request.
"""

import os
import time
from pathlib import Path

from harness import CONTROL, background, say, sh, until, verdict, wait_for
from harness.commands import last_line
from harness.lab import Lab

lab = Lab()
os.environ.update(MINIO_ROOT_USER="tidecast", MINIO_ROOT_PASSWORD="tidecast-test", MINIO_UPDATE="off")
os.environ.update(MINIO_BROWSER="off", AWS_ACCESS_KEY_ID="tidecast", AWS_SECRET_ACCESS_KEY="tidecast-test")
os.environ.update(AWS_ENDPOINT_URL="http://127.0.0.1:9000", **({"AWS_TIMEOUT": "300s"} if CONTROL else {}))
Path("bucket/fleets").mkdir(parents=True)
background("minio server --quiet --certs-dir certs --address 127.0.0.1:9000 bucket".split(), "minio.log")
health = "curl -s -o /dev/null -w %{http_code} http://127.0.0.1:9000/minio/health/cluster"
wait_for(lambda: sh(health, check=False) == "200", 40, "MinIO")
lab.init(1, "--archive", "s3://fleets/east")
lab.bring_up(0)

with open("map.toml", "w") as file:
    file.write("[[link]]\nname = 'pool'\nrate = '1Gbit'\nprefixes = ['10.0.0.0/8']\n")
    for n in range(199_000):
        own = [f"2001:db8:{n >> 12:x}:{(n & 4095) << 4 | nth:x}::/64" for nth in range(2)]
        name = f"north-east-district-exchange-olt-port-{n}"
        file.write(f"[[link]]\nname = '{name}'\nparent = 'pool'\nrate = '100Mbit'\nprefixes = {own}\n")
sh("ip link set lo mtu 1500; tc qdisc add dev lo root handle 1: htb default 9")
sh(
    "tc class add dev lo parent 1: classid 1:9 htb rate 20gbit; tc class add dev lo parent 1: classid 1:1 htb rate 20gbit"
)
sh("tc qdisc add dev lo parent 1:1 tbf rate 4mbit burst 64k latency 30ms")
sh("tc filter add dev lo parent 1: protocol ip u32 match ip dport 9000 0xffff flowid 1:1")

began = time.time()
say(last_line(lab.run("network set --fleet fleet map.toml", quiet=True)))
lab.spawn("revoke --fleet fleet cheater")
is_confirmed = until(lambda: lab.status()["unconfirmed"] == 0, began + 85 - time.time(), pause=3)
status = lab.status()
lab.run("status --fleet fleet")
seen = f"after {time.time() - began:.0f} s, {status['unconfirmed']} entries wait for the archive"
say(sh("grep -i archive edge-0.log | tail -n 3 | cut -c 1-400"))
verdict(not is_confirmed, seen)
