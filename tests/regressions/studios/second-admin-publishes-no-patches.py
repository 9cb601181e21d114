"""From a second admin's folder, `publish` makes patches though a word follows the version.

That admin publishes kestrel-41-win64, and then kestrel-42-win64.

Expected: a patch from the first, which is of the same product.
With CONTROL=1 the fleet's own folder publishes them.
"""

import json

from harness import CONTROL, verdict
from harness.commands import last_line
from harness.folders import small_game, up


def case():
    up.start()
    up.must("certificate", "issue-admin", "--fleet", "fleet", "bob", "--dir", "bob")
    for version in ("41", "42"):
        options = ["--name", f"kestrel-{version}-win64", "--fleet", "fleet" if CONTROL else "bob", "--json"]
        done = up.must("publish", small_game(version), *options)
    if not json.loads(done.out)["patches"]:
        return True, f"build 42 has no patch from 41: {last_line(done)}"
    return False, "build 42 has a patch from 41"


verdict(*case())
