#!/usr/bin/env python3
"""From a second admin's folder, `publish` makes no patches if a word follows the version. 0.5 made them.

That admin publishes kestrel-41-win64, and then kestrel-42-win64.

Expected: a patch from the first, whose name is the same up to the first digit.
With CONTROL=1 the fleet's own folder publishes them.
"""

import json

from studio_lib import CONTROL, Fleet, last_line, main, make_build


def case(program):
    fleet = Fleet(program)
    fleet.ok("certificate", "issue-admin", "--fleet", "fleet", "bob", "--dir", "bob")
    for version in ("41", "42"):
        options = ["--name", f"kestrel-{version}-win64", "--fleet", "fleet" if CONTROL else "bob", "--json"]
        done = fleet.ok("publish", make_build(version, version), *options)
    if not json.loads(done.stdout)["patches"]:
        return True, f"build 42 has no patch from 41: {last_line(done)}"
    return False, "build 42 has a patch from 41"


main(case)
