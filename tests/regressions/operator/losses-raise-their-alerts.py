"""A fleet refuses many tokens, then loses a title, and then a change. The shipped rules are evaluated on its edges' pages.

Expected: each trouble shows in `status` and in `watch`, and each loss raises its alert.
"""

import shutil
from pathlib import Path

from harness import need, say, sh, until, verdict
from harness.cases.operator import firing_alerts, page, start_watch
from harness.lab import Lab

EDGES, RESTORED = range(3), ("host-0", "host-1", "host-2", "fleet.archive")

lab, faults = Lab(), []
lab.init(len(EDGES))
lab.bring_up(*EDGES)
lab.publish("game")
start_watch(lab)


def told():
    return lab.run("status --fleet fleet", quiet=True).text, " ".join(it[1] for it in page()["concerns"])


def expect(trouble, words, alert=None, meanwhile=lambda: None):
    """Both `status` and the concerns must have the words."""
    if not until(lambda: meanwhile() or all(words in text for text in told()), 90):
        faults.append(f"of {trouble}, the operator was told {told()}")
    elif alert:
        fired = firing_alerts(lambda n: sh(f"curl -s -m 20 http://{lab.host(n)}:9433/metrics"), EDGES, 6)
        say(f"{trouble}: {fired}")
        if alert not in fired:
            faults.append(f"{trouble} raised {fired}")


def show_bad_tokens():
    for _ in range(20):
        lab.run("get game -o copy --profile fleet/console.toml --token-file token --unicast-only", quiet=True)


Path("token").write_text(lab.token("player").strip()[:-8] + "AAAAAAAA")
expect("refused tokens", "tokens in the last minute", meanwhile=show_bad_tokens)

lab.back_up(*RESTORED)
lab.admin("revoke cheat")
lab.stop()
for n in EDGES:
    shutil.rmtree(f"host-{n}/data/objects")
lab.start(*EDGES)
expect("a lost title", "no edge has a good copy", "TidecastTitleLost")

lab.stop()
lab.restore(*RESTORED)
lab.start(*EDGES)
need(until(lambda: lab.status()["has_lost_changes"], 60), "the loss is not found")
expect("a lost change", "has lost", "TidecastChangesLost")
verdict(faults, "; ".join(faults) or "each trouble was shown")
