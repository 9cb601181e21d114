"""Writes a small, correct run's folder, into which a test plants one breach."""

import json
import random
import struct
from dataclasses import dataclass, field
from pathlib import Path
from socket import inet_aton

import numpy as np

from auditor.coding import Coder, symbol_of
from auditor.contents import stream_id_of
from auditor.findings import Json
from auditor.keys import Key
from auditor.run import audit_run
from auditor.scenario import Scenario

BLOCK, BLOCKS, SIZE, LAPS = 16384, 3, 40_000, 16
SCENARIO = f"""
name = "made-up"
fleet = {{ edges = 3 }}
object = [{{ name = "patch", size = "{SIZE}B" }}]
crowd = [{{ name = "homes", consoles = 2, line = {{ min = "16kbit", max = "16kbit" }} }}]
event = [{{ at = "5s", do = "kill", edge = "sender", for = "4s" }}, {{ at = "3s", do = "revoke", crowd = "homes" }}]
expect = {{ "channels.epochs" = {{ min = 1 }} }}
"""
DATA = random.Random(1).randbytes(SIZE)
CODER = Coder(DATA, BLOCK)


def make_key(sequence: int, channel: bytes = b"channel0", secret: bytes | None = None) -> Key:
    secret = secret or random.Random(channel + bytes([sequence])).randbytes(32)
    return Key(channel, random.Random(channel).randbytes(32), secret, sequence, sequence * LAPS * BLOCKS * 256)


def frames_of(block: int, symbol: int) -> bytes:
    data, size = symbol_of(CODER.sources(block), symbol), CODER.symbol_size
    offset = block * BLOCK + symbol * size
    length = min(size, min((block + 1) * BLOCK, SIZE) - offset)
    if length <= 0:
        return struct.pack(">BH", 0x31, 0x4000 | size) + data + bytes(13)
    kind = 0x0F if offset + length == SIZE else 0x0E
    header = struct.pack(">BIQH", kind, 2 << 30 | stream_id_of(DATA), 3 << 62 | offset, 0x4000 | length)
    return header + data[:length] + (b"\0" if length == size else b"\x30") + data[length:]


def companion_frames(index: int) -> bytes:
    """A parity symbol of a window of all the blocks, which make one codeword."""
    sources = np.concatenate([CODER.sources(block) for block in range(BLOCKS)])
    header = struct.pack(">BIBIHI", 0x30, stream_id_of(DATA), 14, 0, BLOCKS, index)
    return header + symbol_of(sources, len(sources) + index)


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


def two_epochs() -> list[Packet]:
    """One block a second for 20 s, each with two parity symbols."""
    packets = []
    for second in range(20):
        key, slot = make_key(1 + second // 10), second % 10
        symbols = len(CODER.sources(slot % BLOCKS)) + 2
        for symbol in range(symbols):
            number = key.first_number + slot * 256 + symbol
            packets.append(Packet(second + symbol / symbols, key, number, frames_of(slot % BLOCKS, symbol)))
    return packets


def two_rows() -> list[Json]:
    zeros = ("start_s", "wrong_bytes", "unicast_bytes", "refusals", "peak_private_bytes", "evictions")
    common: Json = dict.fromkeys((*zeros, "opened_after_lockout", "switches_without_key", "delivered_bytes"), 0)
    common |= dict.fromkeys(("revoked_s", "last_decrypt_s", "last_locked_out_s", "stretch"))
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
        "consoles": consoles | {"longest_wait_s": 12, "peak_private_bytes": 0},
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
        default_factory=lambda: {"objects/patch": DATA, "files/homes-0": DATA, "files/homes-1": DATA[:BLOCK]}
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
