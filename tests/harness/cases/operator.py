"""What the scripts about reports, counts and alerts share."""

import json
import re
import subprocess
import time
from pathlib import Path

from harness import ROOT, background, need, sh, until


def report(lab, title, fleet="fleet"):
    """It also prints the report as an operator would see it."""
    lab.run("report", "--fleet", fleet, title)
    return json.loads(lab.must("report", "--fleet", fleet, title, "--json", quiet=True).out)


def link_row(answer, name):
    return next((it for it in answer["links"] if it["name"] == name), None)


def start_get(lab, home, name, options=""):
    """A player's download on a machine of the bridge, to a new path."""
    lab.downloads += 1
    copy = f"copy-{lab.downloads}"
    Path(f"{copy}.token").write_text(lab.token(f"player-{lab.downloads}"))
    line = f"get {name} -o {copy} --profile fleet/console.toml --token-file {copy}.token {options}"
    return lab.start_on(home, line, f"{copy}.log")


def received_bytes(home):
    return json.loads(sh("ip -j -s link show eth0", on=home))[0]["stats64"]["rx"]["bytes"]


def start_watch(lab):
    background([lab.program, "watch", "--fleet", "fleet"], "watch.log")
    need(until(lambda: "concerns" in sh("curl -s http://127.0.0.1:9434/figures.json", check=False), 15), "no page")


def page():
    return json.loads(sh("curl -s http://127.0.0.1:9434/figures.json"))


def firing_alerts(scrape, edges, samples, each_second=lambda: None):
    """The shipped alerts that fire, if what the edges show in each of so many seconds lasts a minute.

    `scrape(n)` gives the page of edge N, or None if that is down. The rules are unchanged, and promtool evaluates them.
    """
    series = {}
    for nth in range(samples):
        due = time.time() + 1
        each_second()
        for n in edges:
            text = scrape(n)
            for line in ["up 0"] if text is None else ["up 1", *text.splitlines()]:
                if line and not line.startswith("#"):
                    name, labels, value = re.fullmatch(r"(\w+)(?:\{(.*)\})? (\S+)", line).groups()
                    labels = ",".join(filter(None, [labels, f'job="tidecast",instance="edge{n}"']))
                    series.setdefault(f"{name}{{{labels}}}", ["_"] * samples)[nth] = value
        time.sleep(max(0, due - time.time()))
    inputs = [{"series": name, "values": " ".join(values)} for name, values in series.items()]
    query = 'count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[1d]))'
    checks = [{"expr": query, "eval_time": f"{samples - 1}m", "exp_samples": []}]
    test = {"interval": "1m", "input_series": inputs, "promql_expr_test": checks}
    Path("alerts-test.json").write_text(json.dumps({"rule_files": [f"{ROOT}/packaging/alerts.yml"], "tests": [test]}))
    done = subprocess.run(
        ["promtool", "test", "rules", "alerts-test.json"], capture_output=True, text=True, check=False
    )
    fired = sorted(set(re.findall(r'alertname="(\w+)"', done.stdout + done.stderr)))
    need(fired or done.returncode == 0, f"promtool failed: {done.stdout}{done.stderr}")
    return fired
