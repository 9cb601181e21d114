"""python -m auditor.mix SEED: prints a scenario of homes and overlapping faults, drawn at random.

Every fault ends, and only one edge ever loses its disk or its clock, so every console must complete or be revoked.
"""

import argparse
import json
import random

from .findings import Json

LAST_FAULT_S = 45
# The fastest line needs 54 s for the smaller title, so every event finds a console that is downloading.
SIZES = {"patch": "24MiB", "extra": "20000001B"}
LINE = {"min": "2Mbit", "max": "3Mbit"}
HOME_TRAITS: list[Json] = [
    {"bucket": "20ms", "buffer": "250ms"},
    {"batch": "4ms", "jitter": "2ms"},
    {"loss": 0.02, "burst_time": "60ms"},
    {"leave_delay": "2s", "igmp_loss": 0.1},
    {"max_groups": 4},
    {"max_entries": 8},
    {"mtu": 1400},
    {"delay": "60ms", "reorder": 0.01},
    {"multicast": False},
    {"multicast_rate": "1Mbit"},
    {"rival": "cubic"},
    {"rival": "bbr"},
]
CROWDS = ["homes-a", "homes-b", "homes-c"]


def crowd(rng: random.Random, name: str) -> Json:
    drawn = {"name": name, "under": "metro", "consoles": rng.choice([12, 20, 30]), "line": LINE}
    drawn |= {"wants": {"patch": 0.75, "extra": 0.25}, "arrive": {"over": rng.choice(["2s", "20s"])}}
    for traits in rng.sample(HOME_TRAITS, rng.randrange(4)):
        drawn |= traits
    return drawn


def event(rng: random.Random, edges: int) -> Json:
    some: Json = {"edge": rng.sample(range(edges), rng.choice([1, 1, edges // 2, edges // 2 + 1, edges]))}
    link: Json = {"link": rng.choice(["backbone", "metro.0", "metro.1"])}
    homes: Json = {"crowd": rng.choice(CROWDS), "share": rng.choice([0.2, 0.5, 1.0])}
    lasting: list[Json] = [
        *({"do": do} | some for do in ("kill", "pause", "isolate") * 2),
        {"do": "throttle", "packets_per_second": rng.choice([20, 100])} | some,
        {"do": "kill", "edge": 0, "disk": rng.choice(["old", "empty"])},
        {"do": "skew", "edge": 0, "by": rng.choice(["-48h", "48h"])},
        {"do": "loss", "loss": rng.choice([0.02, 0.15]), "burst": rng.choice([1, 4])} | link,
        {"do": "rate", "factor": rng.choice([0.1, 0.4])} | link,
        {"do": "forge", "share": rng.choice([0.05, 0.5])} | link,
        *({"do": do} | rng.choice([link, homes]) for do in ("cut", "block-multicast", "block-unicast")),
        *({"do": do} | homes for do in ("kill", "pause")),
    ]
    sudden: list[Json] = [
        {"do": "corrupt", "edge": 0, "share": 0.05},
        *({"do": do} | homes for do in ("change-address", "expire-membership")),
        *[homes | {"do": "revoke", "share": 0.1}] * 2,
    ]
    length: Json = {"for": rng.choice(["300ms", "2s", "6s", "12s", "25s"])}
    drawn = rng.choice([*(fault | length for fault in lasting), *sudden])
    return {"at": f"{rng.uniform(4, LAST_FAULT_S):.1f}s"} | drawn


def draw(seed: int) -> Json:
    rng = random.Random(seed)
    edges = rng.choice([3, 4, 5, 7])
    return {
        "name": f"mix-{seed}",
        "seed": seed,
        "time_limit": "8m",
        "fleet": {"edges": edges} | rng.choice([{}, {}, {"max_members_per_edge": 8}]),
        "object": [{"name": name, "size": size} for name, size in SIZES.items()],
        "link": [
            {"name": "backbone", "rate": "200Mbit", "delay": "2ms"},
            {"name": "metro", "parent": "backbone", "count": rng.choice([2, 40]), "rate": "80Mbit"},
        ],
        "crowd": [crowd(rng, name) for name in CROWDS],
        "event": [event(rng, edges) for _ in range(rng.randint(3, 8))],
    }


def toml(value: object) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {toml(item)}" for key, item in value.items()) + " }"
    if isinstance(value, list) and isinstance(value[0], dict):
        return "[\n" + "".join(f"    {toml(item)},\n" for item in value) + "]"
    return json.dumps(value)


def main() -> None:
    parser = argparse.ArgumentParser(prog="auditor.mix", description=__doc__)
    parser.add_argument("seed", type=int)
    for key, value in draw(parser.parse_args().seed).items():
        print(f"{key} = {toml(value)}")


if __name__ == "__main__":
    main()
