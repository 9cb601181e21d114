"""A restore forgets three studios, and the operator issues their names again before the last edge returns.

1. Back up. Issue `hawk`, `kite` and `wren`, which publish a title each.
2. Restore two edges, the archive and the folder.
3. Issue `hawk` as the only studio with that name, and let it publish. Issue `kite` and `wren-works` as new ones.
4. The third edge returns.

Expected: every title returns. The new `hawk` has both its titles, and the other new studios can read nothing.
"""

from harness import bug, outages, until, verdict
from harness.lab import Lab


def case(lab):
    lab.init(3)
    lab.bring_up(0, 1, 2)
    outages.back_up(lab)
    studios = "hawk", "kite", "wren"
    for studio in studios:
        lab.admin(f"certificate issue-studio {studio} --dir {studio}")
        lab.publish(f"{studio}-works-1", fleet=studio)
    outages.restore_without_edge_2(lab)
    lab.admin("certificate issue-studio hawk --dir new-hawk --no-other-studio")
    lab.publish("hawk-2", fleet="new-hawk")
    lab.admin("certificate issue-studio kite --dir new-kite")
    lab.admin("certificate issue-studio wren-works --dir new-wren")
    outages.bring_back_edge_2(lab)
    for title in [f"{studio}-works-1" for studio in studios]:
        if not until(lambda title=title: title in lab.titles() and lab.gets(title), 20):
            bug(f"{title} did not return")
    folders = [*studios, *(f"new-{studio}" for studio in studios)]
    served = [it for it in folders if "-works-1" in lab.run(f"list --fleet {it}").text]
    return served != ["kite", "wren", "new-hawk"], f"the titles are shown to {served}"


verdict(*case(Lab()))
