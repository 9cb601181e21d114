"""Restarts a fleet from sound, old and damaged checkpoints and from none, and compares them. It needs namespaces."""

import json
import random
import re
import shutil
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from .drills import Drill, main
from .findings import Findings
from .kernel_fleet import KernelFleet

CHECKPOINT = "history-checkpoint"
ROUNDS = ("early", "late", "tail")
"""Each has its own bans. The first checkpoint covers the early ones, the last the late ones, and none the tail."""
READS = ("list --json", "revocations --json", "token-key list", "network show", "branch list --json")
LISTED = ("name", "object", "bytes", "channels", "release_at", "withdrawn", "held_by", "lost")
ANSWERS = {
    "has been revoked": "revoked",
    "has been withdrawn": "withdrawn",
    "not released": "unreleased",
    "does not accept this console's token": "bad token",
    "verified": "served",
}
PLANTED = {"differs-from-replay", "served-while-banned", "wrongly-refused", "revoked-admin-obeyed"}
Ask = tuple[str, str]
"""A console and a title."""


def check_reads(start: str, reads: dict[str, str], replayed: dict[str, str], findings: Findings) -> None:
    for command in (command for command in replayed if reads[command] != replayed[command]):
        findings.breach("differs-from-replay", f"`{command}` differs after a start from {start}")


def check_answer(what: str, answer: str, expected: str, findings: Findings) -> None:
    if answer != expected:
        check = "served-while-banned" if answer == "served" else "wrongly-refused"
        findings.breach(check, f"{what} got {answer!r}, and not {expected!r}")


def damage(path: Path) -> None:
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


class CheckpointDrill(Drill):
    def __init__(self, fleet: KernelFleet, stack: ExitStack, is_planted: bool) -> None:
        super().__init__(fleet, stack)
        self.is_planted, self.maps = is_planted, 0
        self.expected: dict[Ask, str] = {}
        self.disks = [fleet.home(edge) / "data" for edge in fleet.edges]

    def change(self, *lines: str) -> None:
        with ThreadPoolExecutor(len(lines)) as pool:
            list(pool.map(self.run, (f"{line} --fleet fleet" for line in lines)))

    def set_up(self) -> None:
        self.run("status --fleet fleet --wait 60s")
        for edge, address in enumerate(self.fleet.ipv4):
            (self.folder / f"at-{edge}.toml").write_bytes(self.fleet.profile(address))
        for name in ("open", *(f"{kind}-{turn}" for kind in ("gone", "later", "back") for turn in ROUNDS)):
            (self.folder / name).write_bytes(random.Random(name).randbytes(20_000))
            self.change(f"publish {name} --name {name}")
        for turn in ROUNDS:
            (self.folder / f"build-{turn}").mkdir()
            (self.folder / f"build-{turn}/pack").write_bytes(random.Random(turn).randbytes(20_000))
            self.change(f"publish build-{turn} --name build-{turn} --product game --hold")
        self.run("status --fleet fleet --wait 60s")

    def ban(self, turn: str) -> None:
        """One ban of each kind, and some that are undone."""
        old_key = re.findall(r"^[0-9a-f]{8,}", self.run("token-key list --fleet fleet").stdout, re.MULTILINE)[0]
        self.issue(f"keyless-{turn}")
        self.change("token-key rotate")
        self.change(f"certificate issue-admin {turn} --dir admin-{turn}")
        bans = [f"revoke revoked-{turn} pardoned-{turn}", f"token-key remove {old_key}", f"withdraw gone-{turn}"]
        bans += [f"reschedule {kind}-{turn} --release-in 1d" for kind in ("later", "back")]
        self.change(*bans, *[f"certificate revoke admin-{turn}"] * (not self.is_planted))
        self.change(f"unrevoke pardoned-{turn}", f"reschedule back-{turn} --release-in 0s")
        self.change(f"branch set live build-{turn}")
        self.expected |= {
            (f"revoked-{turn}", "open"): "revoked",
            (f"keyless-{turn}", "open"): "bad token",
            (f"pardoned-{turn}", f"back-{turn}"): "served",
            (f"reader-{turn}", f"gone-{turn}"): "withdrawn",
            (f"waiter-{turn}", f"later-{turn}"): "unreleased",
        }

    def checkpoints(self) -> list[bytes]:
        return [path.read_bytes() if (path := disk / CHECKPOINT).exists() else b"" for disk in self.disks]

    def edit_until_checkpoints(self) -> None:
        """Changes a large map until every edge has stored a new one. An edge is killed each time."""
        before, first = self.checkpoints(), self.maps
        while any(old == new for old, new in zip(before, self.checkpoints(), strict=True)):
            self.maps += 1
            if self.maps > first + 40:
                raise RuntimeError("the edges store no checkpoints")
            rng = random.Random(self.maps)
            streets = (
                f'[[link]]\nname = "street-{rng.randrange(1 << 60) if number else self.maps}"\nparent = "all"\n'
                f'rate = "{rng.randrange(100, 1000)}Mbit"\nprefixes = ["127.{number // 256}.{number % 256}.0/24"]\n'
                for number in range(500)
            )
            self.set_map('[[link]]\nname = "all"\nrate = "1Gbit"\n' + "".join(streets))
            self.fleet.kill(edge := self.maps % len(self.disks))
            self.fleet.restart(edge)
            self.run("status --fleet fleet --wait 60s")

    def restart(self, meanwhile: Callable[[Path], object]) -> None:
        """`meanwhile` gets the path of each edge's checkpoint, and of the operator's if that has one."""
        for edge in self.fleet.edges:
            self.fleet.kill(edge)
        for folder in (*self.disks, self.fleet.folder):
            if folder in self.disks or (folder / CHECKPOINT).exists():
                meanwhile(folder / CHECKPOINT)
        for edge in self.fleet.edges:
            self.fleet.restart(edge)

    def ask(self, ask: Ask, edge: int) -> str:
        (console, title), copy = ask, self.folder / f"copy-{ask[0]}-{edge}"
        get = self.start(f"get --profile at-{edge}.toml --token-file {console}.token {title} -o {copy.name}")
        for _ in range(300):
            get.exit_code(0.1)
            if answer := next((answer for words, answer in ANSWERS.items() if words in get.said()), ""):
                break
        get.kill()
        copy.unlink(missing_ok=True)
        return answer or get.said()[-200:]

    def examine(self, start: str) -> dict[str, str]:
        """Consoles ask each edge while it is still starting. Returns what the operator then reads."""
        asks = [(ask, edge) for ask in self.expected for edge in self.fleet.edges]
        with ThreadPoolExecutor(len(asks)) as pool:
            for (ask, edge), answer in zip(asks, pool.map(self.ask, *zip(*asks, strict=True)), strict=True):
                check_answer(f"after a start from {start}, {ask} at {edge}", answer, self.expected[ask], self.findings)
        self.run("status --fleet fleet --wait 60s")
        for turn in ROUNDS:
            if not self.run(f"list --fleet admin-{turn}", check=False).returncode:
                self.findings.breach("revoked-admin-obeyed", f"admin {turn} is in after a start from {start}")
        if not self.run("publish open --name gone-early --fleet fleet", check=False).returncode:
            self.findings.breach("name-changed", f"a withdrawn name took other bytes after a start from {start}")
        reads = {line: self.run(f"{line} --fleet fleet").stdout for line in READS}
        # The rest of a title's fields count its downloads.
        reads["list --json"] = str([[title[key] for key in LISTED] for title in json.loads(reads["list --json"])])
        if f'"street-{self.maps}"' not in reads["network show"]:
            self.findings.breach("confirmed-lost", f"the last map is gone after a start from {start}")
        if json.loads(reads["branch list --json"])["live"]["builds"] != [f"build-{turn}" for turn in ROUNDS]:
            self.findings.breach("confirmed-lost", f"a branch's move is gone after a start from {start}")
        return reads

    def compare_starts(self) -> None:
        def saved(path: Path, name: str) -> Path:
            return path.parent.with_name(f"{path.parent.name}.{name}")

        def put_back_checkpoint(path: Path) -> None:
            if (old := saved(path, "early") / CHECKPOINT).exists():
                shutil.copy(old, path)

        def put_back_history(path: Path) -> None:
            if path.parent in self.disks:
                for old in saved(path, "early").glob("history*"):
                    shutil.copy(old, path.parent)

        def put_back_copy_alone(path: Path) -> None:
            new = path.read_bytes()
            put_back_history(path)
            path.write_bytes(new)

        before = self.checkpoints()
        self.restart(lambda _: None)
        reads = {"its checkpoints": self.examine("its checkpoints")}
        # A replay would have made a checkpoint due, and each has a new nonce.
        if self.checkpoints() != before:
            self.findings.breach("void-run", "an edge did not start from its checkpoint")
        if self.is_planted:
            self.change("unrevoke revoked-early", "revoke pardoned-late")
        starts: dict[str, Callable[[Path], object]] = {
            "no checkpoint": Path.unlink,
            "damaged checkpoints": damage,
            "old checkpoints": put_back_checkpoint,
            "old copies with new checkpoints": put_back_copy_alone,
            "old copies with their checkpoints": put_back_history,
        }
        for start, meanwhile in starts.items():
            self.restart(meanwhile)
            reads[start] = self.examine(start)
        for start, read in reads.items():
            check_reads(start, read, reads["no checkpoint"], self.findings)
        self.findings.note(
            f"{len(reads)} starts after {self.maps} maps, each asked {len(self.expected)} things an edge"
        )


def play(fleet: KernelFleet, stack: ExitStack, is_planted: bool = False) -> Findings:
    drill = CheckpointDrill(fleet, stack, is_planted)
    drill.set_up()
    drill.ban("early")
    drill.edit_until_checkpoints()
    drill.restart(lambda path: shutil.copytree(path.parent, path.parent.with_name(f"{path.parent.name}.early")))
    drill.run("status --fleet fleet --wait 60s")
    drill.ban("late")
    drill.edit_until_checkpoints()
    drill.ban("tail")
    for console, _ in drill.expected:
        if not console.startswith("keyless"):
            drill.issue(console)
    drill.compare_starts()
    return drill.findings


if __name__ == "__main__":
    sys.exit(main(__doc__, play, (partial(play, is_planted=True), PLANTED)))
