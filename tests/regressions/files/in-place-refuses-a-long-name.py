"""`get --in-place` fails for a file whose name has 241 bytes, which a plain `get` and 0.5 both update.

Expected: the file is repaired. With CONTROL=1, the name has 240 bytes.
"""

from pathlib import Path

from harness import CONTROL, verdict
from harness.commands import last_line
from harness.lab import Lab


def case(lab):
    lab.init(1)
    lab.bring_up(0)
    lab.publish("game", options="")
    Path("token").write_text(lab.token("player"))
    path = Path("n" * (241 - CONTROL))
    path.write_bytes(bytes(300_000))
    done = lab.run(f"get --profile fleet/console.toml --token-file token game -o {path} --in-place")
    return path.read_bytes() != Path("game.bin").read_bytes(), f"get exited {done.code}: {last_line(done)[-60:]}"


verdict(*case(Lab()))
