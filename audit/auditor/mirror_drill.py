"""Installs builds from a mirror that misbehaves, and from a fleet that fails. It needs namespaces of its own."""

import random
import re
import shutil
import signal
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import pairwise, product
from pathlib import Path

from .access import SILENCE_S
from .drills import Drill, Running, main
from .findings import Findings
from .kernel_fleet import KernelFleet
from .mirror import (
    HOST,
    PORT,
    Fault,
    Mirror,
    Outage,
    Response,
    certify,
    check_public,
    check_rate,
    check_refused,
    check_times,
)

WAIT_S = 5
NEWCOMER_BPS = 1_000_000
FAULTS_S = 24
MAP = (
    f'outage_wait = "{WAIT_S}s"\n[[link]]\nname = "all"\nrate = "1Gbit"\nprefixes = ["127.0.0.0/8", "2001:db8::/32"]\n'
)
BUILDS = {"game-1": 2, "game-2": 2, "long": 32, "gone": 1, "later": 1, "held": 1, "preload": 1}
"""Each one's megabytes."""
OTHER_GAMES = ("long", "gone", "later")
REFUSED = {
    "revoked": ("live", "has been revoked"),
    "unentitled": ("live", "not for this title"),
    "withdrawn": ("gone", "has been withdrawn"),
    "unreleased": ("later", "not released"),
    "unknown": ("game-1", "no title has this name"),
}
"""What each of these players asks for, which the mirror has, and what the fleet tells them."""
PLANTED = {"embargo-broken", "wrong-copy", "silence", "refused-at-mirror", "mirror-without-outage", "over-allowance"}


def contents(folder: Path) -> dict[Path, bytes]:
    files = (path.relative_to(folder) for path in folder.rglob("*") if path.is_file())
    return {name: (folder / name).read_bytes() for name in files if name.parts[0] != ".tidecast"}


def flip_a_bit(response: Response) -> None:
    if re.search(r"/\d+$", response.path) and response.body:
        response.body = response.body[:-1] + bytes([response.body[-1] ^ 1])


def spoil_hashes(response: Response) -> None:
    if response.path.endswith("/hashes"):
        response.body = response.body[32:] + response.body[:32]


def break_off(response: Response) -> None:
    if response.path.startswith("titles/"):
        response.cut_at = min(len(response.body) // 2, 5000)


def show_login_page(response: Response) -> None:
    response.status, response.body = 200, b"<html>Please log in.</html>"


def ignore_ranges(response: Response) -> None:
    if response.status == 206:
        response.status, response.body = 200, response.whole


def deny(response: Response) -> None:
    response.status, response.body = 403, b""


def fall_silent(response: Response) -> None:
    if response.path.startswith("titles/"):
        time.sleep(FAULTS_S)


def name_by(branch_file: bytes, response: Response) -> None:
    if response.path == "names/live":
        response.status, response.body = 200, branch_file


class MirrorDrill(Drill):
    def __init__(self, fleet: KernelFleet, stack: ExitStack, is_planted: bool) -> None:
        super().__init__(fleet, stack)
        self.is_planted = is_planted
        self.public = self.folder / "export/public"
        self.mirror = Mirror(self.public, certify(self.folder))
        self.outages: list[Outage] = []
        self.key = ""

    def export(self, build: str, options: str = "", to: str = "export") -> None:
        product = build if build in OTHER_GAMES else "game"
        self.run(f"publish --export {to} builds/{build} --name {build} --product studio/{product} {options}")

    def make_builds(self) -> None:
        for name, megabytes in BUILDS.items():
            (self.folder / "builds" / name).mkdir(parents=True)
            (self.folder / "builds" / name / "pack").write_bytes(random.Random(name).randbytes(megabytes * 10**6))
            (self.folder / "builds" / name / "common").write_bytes(random.Random("common").randbytes(300_000))

    def false_names(self) -> dict[str, bytes]:
        """Releases `game-1`, and returns files that would have `live` stand for that, none of which may be believed."""
        for export in ("export", "stranger"):
            self.export("game-1", to=export)
            self.run(f"branch set --export {export} live game-1")
        self.run("branch set --export export beta game-1")
        self.run("refresh --export export --valid-for " + ("1d" if self.is_planted else "1s"))
        expired = (self.public / "names/live").read_bytes()
        self.key = self.run("refresh --export export --valid-for 1d").stdout.strip()
        return {
            "expired-name": expired,
            "foreign-name": (self.folder / "stranger/public/names/live").read_bytes(),
            "other-name": (self.public / "names/beta").read_bytes(),
        }

    def release(self) -> None:
        self.export("game-2", "--hold --from game-1")
        self.run("branch set --export export live game-2")
        for build in OTHER_GAMES:
            self.export(build)
        self.export("held", "--from game-2" if self.is_planted else "--hold --from game-2")
        self.export("preload", "--hold --preload --from game-2")
        self.run("branch set --export export live preload --release-in 1h")
        self.run("refresh --export export")
        packs = {name: (self.folder / "builds" / name / "pack").read_bytes() for name in ("game-2", "held", "preload")}
        released = packs.pop("game-2")
        check_public(self.public, packs, released, self.findings)

    def get(self, player: str, name: str, options: str = "") -> Running:
        mirror = f"--mirror https://{HOST}:{PORT}/{player} --mirror-key {self.key} --ca-file ca.pem"
        return self.start(f"get {name} -o players/{player} {mirror} {options}")

    def check_install(self, player: str, get: Running, build: str, seconds: float = 60) -> None:
        if get.exit_code(seconds) != 0:
            self.findings.breach("not-recovered", f"{player} did not finish: {get.said()[-300:]}")
        elif contents(self.folder / "players" / player) != contents(self.folder / "builds" / build):
            self.findings.breach("wrong-copy", f"{player}'s folder is not {build}")

    def check_told(self, player: str, get: Running, since: float) -> None:
        """A line that only says where the bytes come from is no news."""
        told = [at for at, line in get.lines if "mirror" in line and "from the mirror" not in line]
        end = get.lines[-1][0] if get.exit_code(0) is not None else time.monotonic()
        wait = max(later - earlier for earlier, later in pairwise(sorted([since, *told, *get.gains(), end])))
        if wait > SILENCE_S:
            self.findings.breach("silence", f"{player} was told nothing for {wait:.1f} s")

    def set_up_mirror(self) -> dict[str, Fault]:
        """Returns its faults, for each of which a player has the earlier build."""
        (self.folder / "players").mkdir()
        faults: dict[str, Fault] = {name: partial(name_by, file) for name, file in self.false_names().items()}
        for fault in (flip_a_bit, spoil_hashes, break_off, show_login_page, ignore_ranges, deny, fall_silent):
            faults[fault.__name__] = fault
        for name in faults:
            self.check_install(f"{name}-update", self.get(f"{name}-update", "live"), "game-1")
        self.release()
        return faults

    def mirror_alone(self, faults: dict[str, Fault]) -> None:
        """Each fault meets a new install and an update."""
        self.mirror.faults = {f"{name}-{way}": faults[name] for name, way in product(faults, ("new", "update"))}
        since, gets = time.monotonic(), {player: self.get(player, "live", "--wait") for player in self.mirror.faults}
        if self.is_planted:
            gets["deny-new"].process.send_signal(signal.SIGSTOP)
        time.sleep(FAULTS_S)
        for player, get in gets.items():
            self.check_told(player, get, since)
            get.process.send_signal(signal.SIGCONT)
        self.mirror.faults = {}
        for player, get in gets.items():
            self.check_install(player, self.get(player, "live") if get.exit_code(0) else get, "game-2")
        self.findings.note(f"{len(gets)} installs met {len(faults)} faults of the mirror")

    def set_up_fleet(self) -> None:
        self.run("status --fleet fleet --wait 60s")
        self.set_map(MAP)
        for build in ("game-2", *OTHER_GAMES):
            when = "--release-in 1h" if build == "later" else "--release-in 0s"
            self.run(f"import --fleet fleet export/private/bundles/{build} {when}")
        for line in ("branch set live game-2", "withdraw gone", "revoke revoked"):
            self.run(f"{line} --fleet fleet")
        rate = NEWCOMER_BPS * (8 if self.is_planted else 1)
        profile = self.run("network profile --fleet fleet").stdout.partition("[outage]")[0]
        (self.folder / "provider.toml").write_text(
            f'{profile}[outage]\nwait = "{WAIT_S}s"\nrate = "{rate // 1000}kbit"\n'
        )

    def launch(self, player: str, name: str, options: str = "--wait") -> Running:
        token = self.issue(player, "--title another" if player == "unentitled" else "")
        return self.get(player, name, f"--profile provider.toml --token-file {token} {options}")

    @contextmanager
    def outage(self, dead: range) -> Iterator[None]:
        start = time.monotonic()
        for edge in dead:
            self.fleet.kill(edge)
        yield
        for edge in dead:
            self.fleet.restart(edge)
        self.await_service()
        self.outages.append(Outage(start, time.monotonic()))

    def harm_a_minority(self) -> None:
        """Whichever edge the steady player is at, it loses that one."""
        for edge in self.fleet.edges:
            cut_off = self.fleet.edges[1:] if self.is_planted else [edge]
            for each in cut_off:
                self.fleet.cut_off(each)
            time.sleep(2 * WAIT_S + 2)
            self.fleet.heal()
            self.run("status --fleet fleet --wait 60s")

    def through_outages(self) -> None:
        steady = self.launch("steady", "long", "--wait --max-rate 2Mbit")
        refused = {player: self.launch(player, name) for player, (name, _) in REFUSED.items()}
        self.harm_a_minority()
        for player, get in refused.items():
            if REFUSED[player][1] not in get.said():
                self.findings.breach("void-run", f"{player} was not refused: {get.said()[-200:]}")
        with self.outage(self.fleet.edges[1:]):
            time.sleep(3)
            newcomer = self.launch("newcomer", "long")
            time.sleep(17)
        time.sleep(24)
        newcomer.kill()
        check_rate("newcomer", self.mirror.requests["newcomer"], NEWCOMER_BPS, self.findings)
        with self.outage(self.fleet.edges):
            for get in refused.values():
                get.kill()
            if self.is_planted:
                for state in self.folder.glob("tmp/tidecast-*"):
                    shutil.rmtree(state)
            refused = {player: self.launch(player, name) for player, (name, _) in REFUSED.items()}
            time.sleep(20)
        for get in (steady, *refused.values()):
            get.kill()
        for player in ("steady", "newcomer"):
            self.check_install(player, self.launch(player, "long"), "long")

    def when_full(self) -> None:
        self.run("publish --fleet fleet builds/long/pack --name file")
        self.run("status --fleet fleet --wait 60s")
        self.fill_with("file")
        self.launch("queued", "live")
        time.sleep(2 * WAIT_S)
        with self.outage(self.fleet.edges):
            time.sleep(20)

    def judge(self) -> None:
        requests = self.mirror.requests
        for player in (*REFUSED, "queued"):
            check_refused(player, requests[player], self.findings)
        for player, outages in (("steady", self.outages[:2]), ("newcomer", self.outages[:1])):
            check_times(player, requests[player], outages, WAIT_S, self.findings)
            for it in outages:
                times = [request.at for request in requests[player] if it.start < request.at < it.end + 24]
                if not times:
                    self.findings.breach("not-recovered", f"{player} did not use the mirror in an outage")
                    continue
                came, left = times[0] - it.start, times[-1] - it.end
                self.findings.note(f"{player} came {came:.1f} s into an outage, and left {left:+.1f} s from its end")


def play(fleet: KernelFleet, stack: ExitStack, is_planted: bool = False) -> Findings:
    drill = MirrorDrill(fleet, stack, is_planted)
    drill.make_builds()
    faults = drill.set_up_mirror()
    with ThreadPoolExecutor(1) as pool:
        alone = pool.submit(drill.mirror_alone, faults)
        drill.set_up_fleet()
        drill.through_outages()
        drill.when_full()
        alone.result()
    drill.judge()
    return drill.findings


if __name__ == "__main__":
    sys.exit(main(__doc__, play, (partial(play, is_planted=True), PLANTED)))
