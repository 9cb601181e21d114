"""Audits one run's folder."""

import json
from pathlib import Path

from .consoles import check_files, check_rows
from .contents import Contents
from .events import Events
from .findings import Findings, Json
from .groups import Groups
from .keys import Keyring, check_keys, expand, load_keys
from .leaks import check_leaks, check_private
from .lockout import check_lockouts
from .pcap import datagrams
from .report import check_report
from .scenario import Scenario
from .timeline import Timeline


def read_rows(path: Path) -> list[Json]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def audit_run(scenario: Scenario, folder: Path) -> Findings:
    findings = Findings()
    report = json.loads((folder / "report.json").read_text())
    rows = read_rows(folder / "consoles.jsonl")
    events = Events(scenario, read_rows(folder / "events.jsonl"))
    for reason in report["verdict"]["void"]:
        findings.breach("void-run", reason)
    if report["scenario"] != scenario.name:
        findings.breach("report-disagrees", f"the run is of {report['scenario']}, not {scenario.name}")

    paths = {name: folder / "objects" / name for name in scenario.sizes} | scenario.sources
    objects = {name: path.read_bytes() for name, path in paths.items()}
    for name, data in objects.items():
        if len(data) != scenario.sizes[name]:
            findings.breach("wrong-object", f"{name} has {len(data)} bytes, not {scenario.sizes[name]}")

    timeline = Timeline(findings)
    packets = audit_capture(scenario, folder, list(objects.values()), report["time_zero_unix_s"], timeline, findings)
    events.check(report["duration_s"], findings)
    timeline.check_epochs()
    timeline.check_channels(events, report["channels"]["longest_gap_s"])
    timeline.check_clocks()
    timeline.check_senders(events)
    timeline.check_kept(events)
    check_lockouts(events, rows, timeline.epochs(), findings)
    check_rows(scenario, rows, findings)
    check_report(scenario, report, rows, packets, findings)
    if (folder / "files").is_dir():
        check_files(folder / "files", objects, rows, findings)
    return findings


def audit_capture(
    scenario: Scenario, folder: Path, objects: list[bytes], time_zero: float, timeline: Timeline, findings: Findings
) -> int:
    """Checks the packets and keys, and returns how many packets there were."""
    keys = load_keys(folder / "keys.jsonl")
    check_keys(keys, findings)
    keyring, contents, groups = Keyring(keys), Contents(findings), Groups()
    packets = 0
    for packets, datagram in enumerate(datagrams(folder / "channels.pcap"), 1):
        at = datagram.at - time_zero
        if opened := keyring.open(datagram.payload):
            contents.add(opened, datagram.payload, at)
            timeline.add(opened, datagram, at)
            groups.add(opened, datagram)
        else:
            findings.breach("unopened", f"packet {packets}, of channel {datagram.payload[1:9].hex()}, at {at:.3f}")
    findings.note(f"{packets} packets under {len(keys)} keys, {contents.repeats} of them exact repeats")
    groups.check(findings)
    contents.finish(objects)

    secrets = [
        (f"a secret of {key}", secret)
        for key in keys
        for secret in (key.secret, key.header_secret, expand(key.secret, "quic key", 16))
    ]
    public = [path for path in (folder / "logs").rglob("*") if path.is_file()]
    check_leaks(
        [*public, *folder.glob("report.*"), folder / "consoles.jsonl", folder / "events.jsonl"], secrets, findings
    )
    check_private([folder / "keys.jsonl"], findings)
    return packets
