"""Each breach, planted in a clean run, is caught."""

import base64
from dataclasses import replace
from pathlib import Path

import pytest
from made_up_run import CHANNEL, DATA, OTHER_CHANNEL, Packet, Run, epoch_of, make_key, precode

from auditor.coding import FIRST_CODED_ROW
from auditor.findings import BadRecordError
from auditor.keys import Key
from auditor.pcap import datagrams

SECRET = make_key(1).secret


@pytest.fixture
def run() -> Run:
    return Run()


def first_packet(key: Key) -> Packet:
    return epoch_of(key, precode())[0]


def test_a_clean_run_passes_with_or_without_its_files(tmp_path: Path) -> None:
    assert Run(files={"objects/patch": DATA}).breaches(tmp_path) == set()
    assert Run().breaches(tmp_path) == set()


def test_an_exact_repeat_by_another_edge_is_allowed(run: Run, tmp_path: Path) -> None:
    run.packets.append(replace(run.packets[0], edge=1))
    assert run.breaches(tmp_path) == set()


def test_two_senders_with_different_bytes(run: Run, tmp_path: Path) -> None:
    run.packets.append(replace(run.packets[14], edge=1))
    run.packets[-1].flip(100)
    assert run.breaches(tmp_path) == {"nonce-reuse", "offset-conflict", "wrong-symbol", "wrong-tag"}


def test_rot_in_one_precoded_row_under_true_tags(run: Run, tmp_path: Path) -> None:
    rotten = precode()
    rotten.precoded[rotten.code.terms(FIRST_CODED_ROW + 64 * 26)[0]] ^= 1 << 5000
    run.packets[160:] = epoch_of(make_key(2), rotten)
    assert run.breaches(tmp_path) == {"wrong-symbol"}


def test_a_channel_of_another_object(run: Run, tmp_path: Path) -> None:
    run.files = {"objects/patch": DATA[::-1]}
    assert run.breaches(tmp_path) == {"unknown-stream"}


def test_a_layer_that_sends_another_layers_rows(run: Run, tmp_path: Path) -> None:
    run.keys.append(key := make_key(1, CHANNEL[:7] + b"\1"))
    second = epoch_of(key, precode(), "232.0.4.1")
    run.packets += second
    assert run.breaches(tmp_path) == set()
    for packet, first in zip(second, run.packets, strict=False):
        packet.frames = packet.frames[:11] + first.frames[11:]
    assert run.breaches(tmp_path) == {"wrong-symbol", "wrong-tag"}


@pytest.mark.parametrize(
    ("packet", "index", "checks"),
    [
        (20, 100, {"wrong-symbol", "wrong-tag"}),
        (20, -1, {"wrong-tag"}),
        (21, -8, {"wrong-key", "wrong-tag"}),
        (21, -5, {"malformed-packet"}),
        (20, 0, {"malformed-packet"}),
        (20, 2, {"malformed-packet"}),
        (20, 10, {"malformed-packet"}),
    ],
    ids=["symbol", "tag", "disclosed-key", "padding", "type", "stream", "offset"],
)
def test_a_flipped_bit_in_a_frame(run: Run, tmp_path: Path, packet: int, index: int, checks: set[str]) -> None:
    run.packets[packet].flip(index % len(run.packets[packet].frames))
    assert run.breaches(tmp_path) == checks


@pytest.mark.parametrize(("ahead", "checks"), [(0.05, set()), (0.3, {"clocks-apart"}), (-0.3, {"clocks-apart"})])
def test_two_senders_with_different_clocks(run: Run, tmp_path: Path, ahead: float, checks: set[str]) -> None:
    run.packets = [replace(p, at=p.at - ahead, edge=1) if 13 < p.at < 17 else p for p in run.packets]
    assert run.breaches(tmp_path) == checks


def restored_fleet(key: Key) -> Run:
    """A run in which every disk goes back to time 0, and the fleet then sends an epoch under this key."""
    run = Run()
    run.scenario = run.scenario.replace('"5s", do = "kill", edge = "sender"', '"20s", do = "kill", edge = "all"')
    run.scenario = run.scenario.replace('for = "4s"', 'for = "1s", disk = "old"')
    run.events[1] |= {"at_s": 20, "from_s": 20, "until_s": 21, "edges": [0, 1, 2]}
    run.keys.append(key)
    run.packets += [replace(packet, at=25 + packet.at % 10) for packet in epoch_of(key, precode())]
    return run


@pytest.mark.parametrize(
    ("key", "checks"),
    [
        (make_key(200), set()),
        (make_key(2, secret=SECRET[::-1]), {"two-secrets", "key-outside-epoch"}),
        (make_key(2), {"key-too-long", "key-outside-epoch"}),
    ],
    ids=["new-epoch", "old-rows", "old-secret"],
)
def test_a_restored_fleet(tmp_path: Path, key: Key, checks: set[str]) -> None:
    assert restored_fleet(key).breaches(tmp_path) == checks


def test_a_restored_fleet_that_sends_other_bytes_under_a_new_secret(tmp_path: Path) -> None:
    run = restored_fleet(make_key(2, secret=SECRET[::-1]))
    run.packets[-100].flip(100)
    assert {"offset-conflict", "wrong-symbol"} < run.breaches(tmp_path)


def test_a_packet_under_no_logged_key(run: Run, tmp_path: Path) -> None:
    run.packets[5].key = make_key(1, secret=bytes(32))
    assert run.breaches(tmp_path) == {"unopened"}


@pytest.mark.parametrize(("index", "sequence"), [(0, 1), (-1, 2)])
def test_a_number_of_another_epoch(run: Run, tmp_path: Path, index: int, sequence: int) -> None:
    run.packets[index].number += make_key(1).first_number * (1 if sequence == 1 else -1)
    assert "key-range" in run.breaches(tmp_path)


def test_a_sender_that_wakes_with_its_old_key(run: Run, tmp_path: Path) -> None:
    run.packets.append(replace(run.packets[0], at=15))
    assert run.breaches(tmp_path) == {"key-too-long", "key-outside-epoch", "early-confirmation"}


def test_a_channel_that_is_an_epoch_behind(run: Run, tmp_path: Path) -> None:
    run.keys.append(make_key(1, OTHER_CHANNEL))
    run.packets.append(replace(first_packet(run.keys[-1]), at=15, group="232.0.4.16"))
    assert run.breaches(tmp_path) == {"key-outside-epoch", "early-confirmation"}


@pytest.mark.parametrize(
    ("sequence", "channel", "secret", "check"),
    [
        (3, CHANNEL, SECRET, "shared-secret"),
        (1, OTHER_CHANNEL, SECRET, "shared-secret"),
        (1, CHANNEL, SECRET[::-1], "two-secrets"),
        (3, CHANNEL, bytes(32), "weak-secret"),
    ],
)
def test_a_bad_secret(run: Run, tmp_path: Path, sequence: int, channel: bytes, secret: bytes, check: str) -> None:
    run.keys.append(make_key(sequence, channel, secret))
    assert run.breaches(tmp_path) == {check}


@pytest.mark.parametrize(
    ("killed", "stop", "gap", "found"),
    [(0, 5, 0.5, set()), (0, 5, 1.5, {"channel-gap"}), (2, 5, 1.5, {"channel-gap"}), (0, 4, 1.5, set())],
    ids=["quick", "slow", "another-edge-died", "idle-already"],
)
def test_a_takeover(run: Run, tmp_path: Path, killed: int, stop: float, gap: float, found: set[str]) -> None:
    run.events[1]["edges"] = [killed]
    run.packets = [replace(p, edge=int(p.at >= stop)) for p in run.packets if not stop <= p.at < stop + gap]
    assert run.breaches(tmp_path) == found


@pytest.mark.parametrize("killed", [0, 2], ids=["its-sender", "another"])
def test_a_channel_whose_last_member_left_as_an_edge_died(run: Run, tmp_path: Path, killed: int) -> None:
    run.events[1]["edges"] = [killed]
    run.packets = [replace(p, edge=int(p.at >= 5)) for p in run.packets if not 5 <= p.at < 6.5]
    run.report["channels"]["longest_gap_s"] = 0.5
    assert run.breaches(tmp_path) == set()


def test_a_dead_edge_that_sends(run: Run, tmp_path: Path) -> None:
    run.events[1]["edges"] = [0]
    assert run.breaches(tmp_path) == {"sent-while-down", "sent-without-majority"}


def cut_off(edge: int, start: int) -> Run:
    """A run in which this edge is isolated from `start` to the end."""
    run = Run()
    kill = 'at = "5s", do = "kill", edge = "sender", for = "4s"'
    run.scenario = run.scenario.replace(kill, f'at = "{start}s", do = "isolate", edge = {edge}')
    run.events[1] |= {"do": "isolate", "at_s": start, "from_s": start, "until_s": None, "edges": [edge]}
    run.events.sort(key=lambda event: event["at_s"])
    return run


def test_an_edge_that_is_cut_off_may_keep_its_channel_beside_the_new_sender(tmp_path: Path) -> None:
    run = cut_off(0, 12)
    successor = [replace(packet, edge=1) for packet in run.packets if packet.at > 12.5]
    run.packets = [packet for packet in run.packets if packet.at < 14] + successor
    assert run.breaches(tmp_path) == set()


def test_an_edge_that_is_cut_off_and_takes_on_a_channel(tmp_path: Path) -> None:
    run = cut_off(1, 12)
    run.packets = [replace(packet, edge=int(packet.at > 15)) for packet in run.packets]
    assert run.breaches(tmp_path) == {"sent-without-majority"}


def test_an_edge_that_is_cut_off_and_outlasts_its_lease(tmp_path: Path) -> None:
    run = cut_off(0, 12)
    run.packets = [packet for packet in run.packets if packet.at < 15.5]
    assert run.breaches(tmp_path) == {"sent-without-majority"}


def without_majority(start: int, stop: float) -> Run:
    """A run in which edge 0 is the only one left from `start` on, and sends until `stop`."""
    run = cut_off(1, start)
    run.scenario = run.scenario.replace('do = "isolate", edge = 1', 'do = "kill", edge = [1, 2]')
    next(event for event in run.events if event["do"] == "isolate").update(do="kill", edges=[1, 2])
    run.packets = [packet for packet in run.packets if packet.at < stop]
    return run


@pytest.mark.parametrize(("stop", "checks"), [(14, set()), (12.5, {"channels-dropped"})])
def test_the_last_edge_keeps_its_channels(tmp_path: Path, stop: float, checks: set[str]) -> None:
    assert without_majority(12, stop).breaches(tmp_path) == checks


@pytest.mark.parametrize(("opened", "checks"), [(14, set()), (16, {"opened-after-lockout"})])
def test_channels_that_stop_early_do_not_move_a_lockout(tmp_path: Path, opened: int, checks: set[str]) -> None:
    run = without_majority(4, 6)
    run.rows[1]["last_decrypt_s"], run.report["promises"]["longest_lockout_s"] = opened, opened - 3
    assert run.breaches(tmp_path) == checks


@pytest.mark.parametrize(("field", "value"), [("from_s", None), ("until_s", 6), ("edges", []), ("do", "skew")])
def test_an_event_played_wrongly(run: Run, tmp_path: Path, field: str, value: object) -> None:
    run.events[1][field] = value
    assert run.breaches(tmp_path) == {"event-not-played"}


@pytest.mark.parametrize(
    ("field", "value", "check"),
    [
        ("locked_out_from", 3, "early-confirmation"),
        ("locked_out_from", 1, "opened-after-lockout"),
        ("consoles", [], "unconfirmed"),
    ],
)
def test_a_false_confirmation(run: Run, tmp_path: Path, field: str, value: object, check: str) -> None:
    run.events[0]["confirmations"][0][field] = value
    assert run.breaches(tmp_path) == {check}


def test_a_lockout_an_epoch_late_with_a_quorum(run: Run, tmp_path: Path) -> None:
    run.keys.append(make_key(3))
    run.packets.append(replace(first_packet(run.keys[-1]), at=30.5))
    run.events[0]["confirmations"][0] |= {"at_s": 25, "locked_out_from": 4}
    assert run.breaches(tmp_path) == {"late-lockout"}


def test_two_senders_at_once(run: Run, tmp_path: Path) -> None:
    run.packets += [replace(packet, edge=1) for packet in run.packets if 12 <= packet.at < 15]
    run.packets += [replace(packet, edge=2) for packet in run.packets if 12 <= packet.at < 13]
    assert run.breaches(tmp_path) == {"double-rate"}


@pytest.mark.parametrize(
    ("group", "check"), [("239.0.4.0", "not-ssm"), ("232.0.4.1", "wrong-group"), ("232.128.1.0", "wrong-group")]
)
def test_a_channel_in_the_wrong_group(run: Run, tmp_path: Path, group: str, check: str) -> None:
    run.packets = [replace(packet, group=group) for packet in run.packets]
    assert run.breaches(tmp_path) == {check}


def test_a_channel_in_two_groups(run: Run, tmp_path: Path) -> None:
    run.packets[0].group = "232.0.4.16"
    assert run.breaches(tmp_path) == {"wrong-group"}


def test_two_channels_in_one_group(run: Run, tmp_path: Path) -> None:
    run.keys.append(make_key(1, OTHER_CHANNEL))
    run.packets.append(first_packet(run.keys[-1]))
    assert run.breaches(tmp_path) == {"wrong-group"}


def test_a_packet_over_the_mtu(run: Run, tmp_path: Path) -> None:
    run.packets[13].frames += bytes(60)
    assert "over-mtu" in run.breaches(tmp_path)


@pytest.mark.parametrize(
    ("row", "field", "value", "check"),
    [
        (0, "wrong_bytes", 1, "wrong-byte"),
        (0, "bad_rows", 1, "bad-row"),
        (0, "start_delay_s", -1, "embargo-broken"),
        (0, "longest_silence_s", 10.1, "silence"),
        (0, "switches_without_key", 1, "keyless-at-switch"),
        (0, "outcome", "unfinished", "outcome"),
        (0, "outcome", "killed", "outcome"),
        (0, "outcome", "revoked", "outcome"),
        (0, "end_s", 30, "row-arithmetic"),
        (0, "multicast_bytes", 5, "row-arithmetic"),
        (0, "refusals", 1, "report-disagrees"),
        (1, "console", "homes-0", "roll-call"),
        (1, "last_decrypt_s", 33.1, "late-lockout"),
        (1, "last_block_s", 33.1, "late-lockout"),
        (1, "opened_after_lockout", 1, "opened-after-lockout"),
    ],
)
def test_a_bad_row(run: Run, tmp_path: Path, row: int, field: str, value: object, check: str) -> None:
    run.rows[row][field] = value
    assert check in run.breaches(tmp_path)


@pytest.mark.parametrize(
    ("section", "field", "value", "found"),
    [
        ("stretch", "p99", 1.0, {"report-disagrees"}),
        ("verdict", "exit_code", 3, {"report-disagrees"}),
        ("verdict", "void", ["drops"], {"void-run"}),
        ("promises", "nonce_reuses", 1, {"promise-broken", "report-disagrees"}),
        ("channels", "epochs", 0, {"expectation", "report-disagrees"}),
    ],
)
def test_a_bad_report(run: Run, tmp_path: Path, section: str, field: str, value: object, found: set[str]) -> None:
    run.report[section][field] = value
    assert run.breaches(tmp_path) == found


@pytest.mark.parametrize(
    ("name", "data", "check"),
    [
        ("files/homes-0", DATA[:-1], "wrong-copy"),
        ("files/homes-1", DATA[1:], "wrong-copy"),
        ("logs/edge-0.log", b"key=" + SECRET.hex().encode(), "leak"),
        ("logs/edge-0.log", f"Secret({list(SECRET)})".encode(), "leak"),
        ("report.html", base64.b64encode(SECRET), "leak"),
        ("logs/consoles.log", b"thread 'main' panicked at", "panic"),
    ],
    ids=["short", "unfinished", "hex", "decimal", "base64", "panic"],
)
def test_a_bad_file(run: Run, tmp_path: Path, name: str, data: bytes, check: str) -> None:
    run.files[name] = data
    assert run.breaches(tmp_path) == {check}


def test_keys_that_others_can_read(tmp_path: Path) -> None:
    assert Run(keys_mode=0o644).breaches(tmp_path) == {"leak"}


def test_a_cut_capture_is_an_error(run: Run, tmp_path: Path) -> None:
    run.write(tmp_path)
    capture = tmp_path / "channels.pcap"
    capture.write_bytes(capture.read_bytes()[:-1])
    with pytest.raises(BadRecordError):
        list(datagrams(capture))
