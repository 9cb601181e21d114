"""Writes a small, correct run's folder, into which a test plants one breach."""

import json
import random
import struct
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from socket import inet_aton

from auditor.coding import ROW_BYTES, Generation, generations_of
from auditor.findings import Json
from auditor.frames import INTERVALS, SYMBOL_BYTES, Layer
from auditor.keys import Key
from auditor.run import audit_run
from auditor.scenario import Scenario
from auditor.tesla import DISCLOSURE_LAG, key_before, tag_of

SIZE, PER_EPOCH = 40_000, 160
CHANNEL, OTHER_CHANNEL = b"channel\0", b"another\0"
SCENARIO = f"""
name = "made-up"
fleet = {{ edges = 3 }}
object = [{{ name = "patch", size = "{SIZE}B" }}]
crowd = [{{ name = "homes", consoles = 2, line = {{ min = "16kbit", max = "16kbit" }} }}]
event = [{{ at = "5s", do = "kill", edge = "sender", for = "4s" }}, {{ at = "3s", do = "revoke", crowd = "homes" }}]
expect = {{ "channels.epochs" = {{ min = 1 }} }}
"""
DATA = random.Random(1).randbytes(SIZE)


def precode() -> Generation:
    return Generation([int.from_bytes(row, "little") for row in generations_of(DATA)[0]])


def make_key(sequence: int, layer: bytes = CHANNEL, secret: bytes | None = None) -> Key:
    secret = secret or random.Random(layer + bytes([sequence])).randbytes(32)
    return Key(layer, random.Random(layer).randbytes(32), secret, sequence, sequence * PER_EPOCH)


@cache
def chain_key(channel: bytes, interval: int) -> bytes:
    if (interval + 1) % INTERVALS == 0:
        return random.Random(interval).randbytes(8)
    return key_before(channel, interval + 1, chain_key(channel, interval + 1))


def frames_of(key: Key, number: int, precoded: Generation) -> bytes:
    layer = Layer.of(key)
    (_, row, column), interval = layer.place(number, range(1)), layer.interval(number)
    sent = precoded.row(row).to_bytes(ROW_BYTES, "little") + chain_key(layer.channel, interval - DISCLOSURE_LAG)
    symbol = sent[column * SYMBOL_BYTES :][:SYMBOL_BYTES].ljust(SYMBOL_BYTES, b"\0")
    return layer.frame_header(number) + symbol + tag_of(layer, number, chain_key(layer.channel, interval), symbol)


@dataclass
class Packet:
    at: float
    key: Key
    number: int
    frames: bytes
    edge: int = 0
    group: str = "232.0.4.0"

    def flip(self, index: int) -> None:
        self.frames = self.frames[:index] + bytes([self.frames[index] ^ 1]) + self.frames[index + 1 :]

    def record(self) -> bytes:
        key = self.key
        header = bytes([0x43 + key.sequence % 2 * 4]) + key.channel + self.number.to_bytes(4)
        body = key.aead.encrypt((key.iv ^ self.number).to_bytes(12), self.frames, header)
        mask = key.masker.update(body[:16])
        number = (self.number ^ int.from_bytes(mask[1:5])).to_bytes(4)
        ip = b"\x45" + bytes(8) + bytes([17, 0, 0, 198, 18, 0, self.edge + 1]) + inet_aton(self.group) + bytes(8)
        packet = ip + bytes([header[0] ^ mask[0] & 0x1F]) + key.channel + number + body
        return struct.pack("<IIII", 1000 + int(self.at), int(self.at % 1 * 1e6), len(packet), len(packet)) + packet


def epoch_of(key: Key, precoded: Generation, group: str = "232.0.4.0") -> list[Packet]:
    """Sixteen packets a second. Epoch 1 starts at time 0."""
    numbers = range(key.first_number, key.first_number + PER_EPOCH)
    return [Packet(n / 16 - 10, key, n, frames_of(key, n, precoded), group=group) for n in numbers]


def two_epochs() -> list[Packet]:
    return epoch_of(make_key(1), precode()) + epoch_of(make_key(2), precode())


def two_rows() -> list[Json]:
    zeros = ("start_s", "wrong_bytes", "unicast_bytes", "refusals", "peak_private_bytes", "evictions", "bad_rows")
    common: Json = dict.fromkeys((*zeros, "opened_after_lockout", "switches_without_key", "delivered_bytes"), 0)
    common |= dict.fromkeys(("revoked_s", "last_decrypt_s", "last_locked_out_s", "last_block_s"))
    common |= dict.fromkeys(("start_delay_s", "stretch"))
    common |= {"crowd": "homes", "object": "patch", "line_bps": 16000, "ideal_s": 20, "end_s": 22}
    common |= {"longest_silence_s": 1, "longest_wait_s": 12, "multicast_bytes": 2 * SIZE}
    return [
        common | {"console": "homes-0", "outcome": "complete", "stretch": 1.1, "delivered_bytes": SIZE},
        common | {"console": "homes-1", "outcome": "revoked", "revoked_s": 3, "last_decrypt_s": 10},
    ]


def two_events() -> list[Json]:
    common: Json = {"until_s": None, "edges": [], "consoles": [], "confirmations": []}
    confirmation = {"at_s": 3.1, "locked_out_from": 2, "consoles": ["homes-1"]}
    return [
        common
        | {
            "event": 0,
            "do": "revoke",
            "at_s": 3,
            "from_s": 3,
            "consoles": ["homes-1"],
            "confirmations": [confirmation],
        },
        common | {"event": 1, "do": "kill", "at_s": 5, "from_s": 5, "until_s": 9, "edges": [2]},
    ]


def report_of_two_rows() -> Json:
    stretch = {"p50": 1.1, "p99": 1.1, "max": 1.1}
    consoles = {"total": 2, "complete": 1, "revoked": 1, "refused": 0, "killed": 0, "unfinished": 0, "refusals": 0}
    zeros = ("wrong_bytes", "nonce_reuses", "opened_after_lockout", "members_without_key_at_switch")
    return {
        "scenario": "made-up",
        "time_zero_unix_s": 1000,
        "duration_s": 22,
        "consoles": consoles | {"longest_wait_s": 12, "peak_private_bytes": 0, "finish_s": dict.fromkeys(stretch, 22)},
        "stretch": stretch,
        "crowds": {"homes": {"stretch": dict(stretch)}},
        "delivered_bytes": SIZE,
        "unicast_share": 0,
        "channels": {"evictions": 0, "epochs": 1, "longest_gap_s": 1.5},
        "promises": dict.fromkeys(zeros, 0) | {"longest_silence_s": 1, "longest_lockout_s": 7},
        "verdict": {"exit_code": 0, "void": []},
    }


@dataclass
class Run:
    packets: list[Packet] = field(default_factory=two_epochs)
    keys: list[Key] = field(default_factory=lambda: [make_key(1), make_key(2)])
    rows: list[Json] = field(default_factory=two_rows)
    events: list[Json] = field(default_factory=two_events)
    report: Json = field(default_factory=report_of_two_rows)
    files: dict[str, bytes] = field(
        default_factory=lambda: {"objects/patch": DATA, "files/homes-0": DATA, "files/homes-1": DATA[:ROW_BYTES]}
    )
    keys_mode: int = 0o600
    scenario: str = SCENARIO

    def write(self, folder: Path) -> None:
        keys = [
            {"channel_id": key.channel.hex(), "header_secret": key.header_secret.hex(), "secret": key.secret.hex()}
            | {"cipher_suite": 0x1301, "key_sequence": key.sequence, "from_packet_number": key.first_number}
            for key in self.keys
        ]
        fabric = {"fabric": {"checked_packets": len(self.packets), "unchecked_packets": 0}}
        pcap_header = struct.pack("<IHHIIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)
        for name, data in {
            "scenario.toml": self.scenario.encode(),
            "channels.pcap": pcap_header + b"".join(packet.record() for packet in self.packets),
            "keys.jsonl": "\n".join(map(json.dumps, keys)).encode(),
            "consoles.jsonl": "\n".join(map(json.dumps, self.rows)).encode(),
            "events.jsonl": "\n".join(map(json.dumps, self.events)).encode(),
            "report.json": json.dumps(fabric | self.report).encode(),
            **self.files,
        }.items():
            (folder / name).parent.mkdir(exist_ok=True)
            (folder / name).write_bytes(data)
        (folder / "keys.jsonl").chmod(self.keys_mode)

    def breaches(self, folder: Path) -> set[str]:
        self.write(folder)
        return set(audit_run(Scenario.load(folder / "scenario.toml"), folder).counts)
