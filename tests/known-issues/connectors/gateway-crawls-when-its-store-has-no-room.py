"""A gateway sends a title that has no room in its store at under 20 Mbit/s, however fast the line is.

1. A title has 400 MB, the lines on sale have 100 Mbit/s to 1 Gbit/s, and the gateway's store has 20 MB.
2. curl asks for the first 40 MB, which therefore come by unicast through memory.

Expected: they come at half of the slowest line's rate at least. Release 0.6 sends them at over 300 Mbit/s.
With CONTROL=1 the store has room, and the same range comes by unicast through the disk.
"""

from pathlib import Path

from harness import CONTROL, MB, need, verdict
from harness.bridge import host
from harness.cases.connectors import curl, start_gateway
from harness.provider import Provider

lab = Provider(slowest="100Mbit", fastest="1Gbit", threads=1).found(1)
source = lab.title("game", 400 * MB)
Path("token").write_text(lab.token("player"))
start_gateway(lab, host("home", 200), f"--token-file token --store store --store-size {'2GB' if CONTROL else '20MB'}")
code, status, size, seconds = curl("home", "game", "-r", f"0-{40 * MB - 1}", "-o", "range")
need((code, status) == (0, 206) and Path("range").read_bytes() == source.read_bytes()[: 40 * MB], "the range failed")
mbit = 8 * size / seconds / 1e6
verdict(mbit < 50, f"40 MB took {seconds} s, which is {mbit:.0f} Mbit/s.")
