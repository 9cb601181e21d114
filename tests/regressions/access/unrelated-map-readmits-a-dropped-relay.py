"""A relay's drop is confirmed. Two edges, the archive and the folder are restored from before it, while edge 2 is off.
The operator lowers an unrelated rate in what `network show` prints. Then edge 2 brings back the drop.

Expected: the relay is out. CONTROL=1 sets no map after the restore.
"""

from pathlib import Path

from harness import CONTROL, verdict
from harness.feeds import map_text
from harness.lab import Lab
from harness.outages import back_up, bring_back_edge_2, restore_without_edge_2

lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
place = f"--link pool --address 127.0.1.1:4433 --rate 1Gbit --size 1GB --data-dir {lab.root}/disk --out stolen"
relay = lab.admin(f"init-relay stolen {place}", quiet=True).out
Path("map.toml").write_text(map_text(["pon-1"], "70Mbit") + relay)
lab.admin("network set map.toml")
back_up(lab)
Path("map.toml").write_text(map_text(["pon-1"], "70Mbit"))
lab.admin("network set map.toml")
restore_without_edge_2(lab)
if not CONTROL:
    Path("map.toml").write_text(lab.admin("network show", quiet=True).out.replace("70Mbit", "60Mbit"))
    lab.admin("network set map.toml")
bring_back_edge_2(lab)
lab.run("status --fleet fleet")
is_in = "stolen" in lab.admin("network show", quiet=True).out
verdict(is_in, f"the relay is {'in' if is_in else 'out of'} the map")
