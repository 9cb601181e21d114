#!/usr/bin/env python3
"""`get --in-place` fails for a file whose name has 241 bytes, which a plain `get` and 0.5 both update.

Expected: the file is repaired. With CONTROL=1, the name has 240 bytes.
"""

from pathlib import Path

from upgrade_lib import CONTROL, main


def case(lab):
    lab.fleet(1)
    lab.publish("game")
    path = Path("n" * (241 - CONTROL))
    path.write_bytes(bytes(300_000))
    done = lab.run(f"get --profile fleet/console.toml --token-file {lab.token('player')} game -o {path} --in-place")
    return path.read_bytes() != Path("game.bin").read_bytes(), f"get exited {done.returncode}: {done.said[-60:]}"


main(case)
