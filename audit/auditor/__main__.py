"""python -m auditor SCENARIO DIR. Exits 0 if the run is clean, 1 on a breach and 2 if it can't be read."""

import argparse
import sys
from pathlib import Path

from .findings import BadRecordError
from .run import audit_run
from .scenario import Scenario


def main() -> int:
    parser = argparse.ArgumentParser(prog="auditor", description="Check a lab run against Tidecast's promises.")
    parser.add_argument("scenario", type=Path, help="the scenario that was played")
    parser.add_argument("dir", type=Path, help="the output of `tidecast lab run --capture`")
    arguments = parser.parse_args()
    try:
        findings = audit_run(Scenario.load(arguments.scenario), arguments.dir)
    except (BadRecordError, OSError, ValueError, KeyError, TypeError) as error:
        print(f"auditor: can't read the record: {type(error).__name__}: {error}", file=sys.stderr)
        return 2
    print(findings)
    return 1 if findings.counts else 0


if __name__ == "__main__":
    sys.exit(main())
