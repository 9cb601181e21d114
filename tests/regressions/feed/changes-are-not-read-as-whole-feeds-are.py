"""Files that a whole feed reads are given to `--changes`, and so is one with a long bad line among good ones.

Expected: the good lines act. CONTROL=1 saves them all plainly, with a short bad line.
"""

from pathlib import Path

from harness import CONTROL, verdict
from harness.feeds import link_of, set_map
from harness.lab import Lab

lab = Lab()
lab.init(1)
lab.bring_up(0)
set_map(lab, "pon-1")
text = "".join(f"10.1.{n // 200}.{n % 200}, pon-1\n" for n in range(400))
forms = {
    "utf-16": text.encode("utf-8" if CONTROL else "utf-16"),
    "cr": text.replace("\n", "\n" if CONTROL else "\r").encode(),
    "long-bad-line": (text + "x" * (50 if CONTROL else 5000) + "\n10.2.0.1, pon-1\n").encode(),
}
lost = []
for name, data in forms.items():
    Path(name).write_bytes(data)
    lab.admin("network feed --clear", quiet=True)
    lab.run(f"network feed --fleet fleet --dry-run {name}")
    print(lab.run(f"network feed --fleet fleet --changes {name}", quiet=True).text[:300])
    lost += [name] * (link_of(lab, "10.1.1.199") != "pon-1")
verdict(lost, f"good lines did not act in {lost}")
