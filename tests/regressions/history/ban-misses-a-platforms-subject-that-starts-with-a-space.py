"""`revoke --literal PLATFORM/SUBJECT` exits 0 and locks nobody out, if the subject starts with white space.

1. A platform signs a token whose `sub` is " bob". (CONTROL=1: "bob ", with the space at its other end.)
2. The operator revokes the platform, a slash and that subject. `revoke` asks for `--literal`, and then takes it.

Expected (H3, H10): every edge refuses the console, since "white space at either end" is ignored in both places.
"""

from pathlib import Path

from harness import CONTROL, need, verdict
from harness.lab import Lab
from harness.logins import login_service


def downloads(copy):
    player = "--profile fleet/console.toml --token-file token"
    return lab.run(f"get {player} --unicast-only --timeout 8s game -o {copy}").code == 0


lab = Lab()
lab.init(3)
lab.bring_up(0, 1, 2)
lab.publish("game")
subject = "bob " if CONTROL else " bob"
Path("token").write_text(login_service(lab, "--platform red")(subject))
need(downloads("before"), "the token is no good")
if lab.run("revoke", "--fleet", "fleet", f"red/{subject}").code:
    lab.admin("revoke", "--literal", f"red/{subject}")
is_served = downloads("after")
verdict(is_served, f"revoke exited 0, and the console is {'served' if is_served else 'refused'}")
