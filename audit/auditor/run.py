"""Audits one run's folder."""

import json
from pathlib import Path

from .consoles import check_files, check_rows
from .contents import Contents
from .findings import Findings
from .keys import Keyring, check_keys, expand, load_keys
from .leaks import check_leaks, check_private
from .pcap import datagrams
from .report import check_report
from .scenario import Scenario
from .timeline import Timeline


def audit_run(scenario: Scenario, folder: Path) -> Findings:
    findings = Findings()
    report = json.loads((folder / "report.json").read_text())
    rows = [json.loads(line) for line in (folder / "consoles.jsonl").read_text().splitlines()]
    for reason in report["verdict"]["void"]:
        findings.breach("void-run", reason)
    if report["scenario"] != scenario.name:
        findings.breach("report-disagrees", f"the run is of {report['scenario']}, not {scenario.name}")

    kept = (folder / "objects").is_dir()
    paths = {name: folder / "objects" / name for name in scenario.sizes if kept} | scenario.sources
    objects = {name: path.read_bytes() for name, path in paths.items()}
    for name, data in objects.items():
        if len(data) != scenario.sizes[name]:
            findings.breach("wrong-object", f"{name} has {len(data)} bytes, not {scenario.sizes[name]}")

    first_start = min((row["start_s"] for row in rows if row["start_s"] is not None), default=0)
    packets = audit_capture(scenario, folder, list(objects.values()), first_start, findings)
    check_rows(scenario, rows, findings)
    check_report(scenario, report, rows, packets, findings)
    if kept:
        check_files(folder / "files", objects, rows, findings)
    return findings


def audit_capture(
    scenario: Scenario, folder: Path, objects: list[bytes], first_start: float, findings: Findings
) -> int:
    """Checks the packets and keys, and returns how many packets there were."""
    keys = load_keys(folder / "keys.jsonl")
    check_keys(keys, scenario.may_rewind_log(), findings)
    keyring, contents, timeline = Keyring(keys), Contents(findings), Timeline(findings)
    packets, start = 0, 0.0
    for packets, datagram in enumerate(datagrams(folder / "channels.pcap"), 1):
        start = datagram.at - first_start if packets == 1 else start
        at = datagram.at - start
        if opened := keyring.open(datagram.payload):
            contents.add(opened, datagram.payload, at)
            timeline.add(opened, datagram, at)
        else:
            findings.breach("unopened", f"packet {packets}, of channel {datagram.payload[1:9].hex()}, at {at:.3f}")
    findings.note(
        f"{packets} packets under {len(keys)} keys, {contents.repeats} of them exact repeats;"
        f" time 0 is about {start:.1f}"
    )
    contents.finish(objects, set(scenario.sizes.values()), len(objects) == len(scenario.sizes))
    timeline.check_epochs(scenario.may_rewind_log())
    timeline.check_channels(scenario.failovers())

    secrets = [
        (f"a secret of {key}", secret)
        for key in keys
        for secret in (key.secret, key.header_secret, expand(key.secret, "quic key", 16))
    ]
    public = [path for path in (folder / "logs").rglob("*") if path.is_file()]
    check_leaks([*public, *folder.glob("report.*"), folder / "consoles.jsonl"], secrets, findings)
    check_private([folder / "keys.jsonl"], findings)
    return packets
