"""Plays a lab scenario, and judges it by its `[expect]` table."""

import json
import re
import subprocess
from pathlib import Path

from harness import CONTROL, PROGRAM, need, say, verdict


def play(name, control):
    """Returns the report and the consoles' rows. With CONTROL=1, `control` is a pattern and what replaces it."""
    text = (Path(__file__).parent / f"scenarios/{name}.toml").read_text()
    if CONTROL:
        text, count = re.subn(*control, text, flags=re.MULTILINE)
        need(count, "the control changes nothing")
    Path("scenario.toml").write_text(text)
    with open("lab.log", "w") as log:
        subprocess.run([PROGRAM, "lab", "run", "scenario.toml", "--out", "out"], stdout=log, stderr=log, check=False)
    need(Path("out/report.json").exists(), Path("lab.log").read_text()[-1500:])
    report = json.loads(Path("out/report.json").read_text())
    rows = [json.loads(line) for line in Path("out/consoles.jsonl").read_text().splitlines()]
    fabric = report["fabric"]
    say(f"{fabric['late_packets']} of {fabric['packets']} packets were late")
    need(not report["verdict"]["void"], f"the run is void: {report['verdict']['void']}")
    need(fabric["late_packets"] < fabric["packets"] / 1000, "the machine is too busy")
    return report, rows


def figures(report):
    def shown(stretch):
        return "never" if stretch > 1e6 else f"{stretch:.2f}"

    crowds = [
        f"{name} {shown(crowd['stretch']['p50'])} and {shown(crowd['stretch']['p99'])}"
        for name, crowd in report["crowds"].items()
    ]
    return (
        f"the median and p99 stretches are {', '.join(crowds)}; {report['consoles']['unfinished']} consoles are "
        f"unfinished, and the longest silence is {report['promises']['longest_silence_s']:.1f} s"
    )


def judge(name, control):
    """It is the bug if a promise broke, a console did not finish, or a bound was missed."""
    report, _ = play(name, control)
    verdict(report["verdict"]["exit_code"] != 0, figures(report))
