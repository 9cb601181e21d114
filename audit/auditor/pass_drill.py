"""Bans consoles that live by their key passes in a full fleet, on channels and at a relay. It needs namespaces."""

import re
import signal
import sys
import threading
import time
from contextlib import ExitStack
from dataclasses import replace
from functools import partial

from .access import LOCKOUT_S
from .drills import Running, main, wait_until
from .findings import Findings
from .kernel_fleet import KernelFleet, system
from .passes import REPLAY_S, Holder, Sniffer, check_holder, send_copy
from .relay_drill import CACHE, PORT, RELAY, RelayBench, check_holdout

BANNED = ("revoked", "expired", "key-removed", "withdrawn", "put-off")
SPARED = ("spared", "renewed")
"""These go on until the fleet loses its majority, and finish once it has room again."""
ROUTES = {"own": "--unicast-only", "far": ""}
"""The relay has only the titles in `own/`, so those in `far/` can come only by channel."""
TITLE_BYTES = 16 << 20
BAN_AT_S = 45
PLANTED = {"pass-outlives-ban", "served-while-banned", "holder-stalled", "old-replay", "long-answer", "wrong-copy"}


class PassDrill(RelayBench):
    def __init__(self, fleet: KernelFleet, stack: ExitStack, is_planted: bool) -> None:
        super().__init__(fleet, stack, BANNED + SPARED, TITLE_BYTES)
        self.is_planted = is_planted
        self.holders = {(route, kind): Holder(f"{route}-{kind}") for route in ROUTES for kind in BANNED + SPARED}
        self.gets: dict[tuple[str, str], Running] = {}
        self.squatters: list[Running] = []
        self.is_over = threading.Event()

    def tickets_to_show(self) -> list[tuple[str, str]]:
        """Each title's last few, since all of them would take too long."""
        seen = list(self.tickets.items())
        return [it for digest in self.hashes.values() for it in [it for it in seen if digest in it[1]][-3:]]

    def start_holders(self) -> float:
        """Returns when the short tokens expire."""
        # Only the tickets that are shown to the cache can be seen.
        for protocol in ("udp", "tcp"):
            system(f"nft add rule ip audit cut ip daddr {RELAY} ip saddr != {CACHE} {protocol} dport {PORT} drop")
        for kind in self.holdouts:
            (self.folder / "object").write_bytes(self.titles[kind])
            self.run(f"publish --fleet fleet object --name far/{kind}")
        (self.folder / "ipv4.toml").write_bytes(self.fleet.profile(self.fleet.ipv4[0]))
        self.old_key = self.run("token-key list --fleet fleet").stdout
        for route in ROUTES:
            self.issue(f"{route}-key-removed")
        self.run("token-key rotate --fleet fleet")
        expiry = time.monotonic() + BAN_AT_S
        for (route, kind), holder in self.holders.items():
            if kind in ("expired", "renewed") and not self.is_planted:
                holder.banned = time.monotonic() + BAN_AT_S if kind == "expired" else 0
                self.issue(holder.name, f"--valid-for {BAN_AT_S}s")
            elif kind != "key-removed":
                self.issue(holder.name)
            options = f"--token-file {holder.name}.token --wait --max-rate 1Mbit {ROUTES[route]}"
            self.gets[route, kind] = self.start(f"get --profile ipv4.toml {route}/{kind} -o {holder.name} {options}")
        if not wait_until(lambda: all(get.gains() for get in self.gets.values()), 20):
            raise RuntimeError("the downloads did not begin")
        return expiry

    def fill_fleet(self) -> None:
        """The holders are paused meanwhile, so that none of them gets a place."""
        for get in self.gets.values():
            get.process.send_signal(signal.SIGSTOP)
        self.squatters = self.fill_with("far/spared")
        for get in self.gets.values():
            get.process.send_signal(signal.SIGCONT)

    def keep_copying(self, holder: Holder) -> None:
        """A console that is refused stops asking, so the drill goes on showing its last good request to each edge."""
        for address in self.fleet.ipv4 * 1000:
            if self.is_over.wait(0.5):
                return
            if granted := [it for it in holder.own if it.is_granted()]:
                holder.copies.append(send_copy(granted[-1], (address, PORT)))

    def ban(self) -> None:
        lines = {
            "revoked": "revoke {route}-revoked",
            "withdrawn": "withdraw {route}/withdrawn",
            "put-off": "reschedule {route}/put-off --release-in 1h",
            "key-removed": "token-key remove " + re.findall(r"^[0-9a-f]{8,}", self.old_key, re.MULTILINE)[0],
        }
        for line in {line.format(route=route) for line in lines.values() for route in ROUTES}:
            if not self.is_planted:
                self.start(f"{line} --fleet fleet")
        for (_, kind), holder in self.holders.items():
            if kind in BANNED:
                holder.banned = holder.banned or time.monotonic()

    def replay_oldest(self) -> None:
        holders = [self.holders[route, "spared"] for route in ROUTES]
        oldest = [next((it for it in holder.own if it.is_granted()), None) for holder in holders]
        for holder, original in zip(holders, oldest, strict=True):
            if original:
                self.show_tickets(original.made + REPLAY_S + 1 - time.monotonic())
                if self.is_planted:
                    original = replace([it for it in holder.own if it.is_granted()][-1], made=original.made)
                holder.copies += [send_copy(original, (address, PORT)) for address in self.fleet.ipv4]

    def lose_majority(self, since: float) -> None:
        for squatter in self.squatters:
            if not any(at > time.monotonic() - 10 for at in squatter.gains()):
                self.findings.breach("void-run", "a console that filled the fleet has lost its place")
        self.findings.note(f"full for {time.monotonic() - since:.0f} s, with {self.connections()} connections")
        for edge in () if self.is_planted else self.fleet.edges[1:]:
            self.fleet.send(edge, signal.SIGSTOP)
        for holder in self.holders.values():
            holder.banned = holder.banned or time.monotonic()
        self.show_tickets(LOCKOUT_S + 5)

    def judge(self, since: float) -> None:
        self.is_over.set()
        for (route, kind), holder in self.holders.items():
            if self.is_planted and holder.copies:
                holder.copies[0].request = holder.copies[0].request[: holder.copies[0].answer // 2]
            check_holder(holder, since, self.gets[route, kind].gains(), self.findings)
            if route == "own":
                self.holdouts[kind].banned = holder.banned
                check_holdout(self.holdouts[kind], self.findings)

    def finish(self) -> None:
        for squatter in self.squatters:
            squatter.kill()
        self.restart_with_places(100)
        for (route, kind), holder in self.holders.items():
            if kind not in SPARED:
                continue
            get, copy = self.gets[route, kind], self.folder / holder.name
            if get.exit_code(90) != 0:
                self.findings.breach("not-recovered", f"{holder.name} did not finish: {get.said()[-200:]}")
            elif copy.read_bytes() != self.titles["revoked" if self.is_planted else kind]:
                self.findings.breach("wrong-copy", f"{holder.name} has other bytes")
            self.findings.note(f"{holder.name}: {next((it for _, it in get.lines if 'came by' in it), '').strip()}")


def play(fleet: KernelFleet, stack: ExitStack, is_planted: bool = False) -> Findings:
    drill = PassDrill(fleet, stack, is_planted)
    stack.callback(drill.is_over.set)
    drill.set_up()
    expiry = drill.start_holders()
    Sniffer({drill.gets[key].process.pid: holder for key, holder in drill.holders.items()})
    drill.fill_fleet()
    since = time.monotonic()
    for holder in drill.holders.values():
        threading.Thread(target=drill.keep_copying, args=(holder,), daemon=True).start()
    if is_planted:
        stalled = drill.gets["own", "spared"].process
        stalled.send_signal(signal.SIGSTOP)
        threading.Timer(12, stalled.send_signal, [signal.SIGCONT]).start()
    drill.show_tickets(expiry - 10 - time.monotonic())
    for route in ROUTES:
        drill.issue(f"{route}-renewed")
    drill.show_tickets(expiry - time.monotonic())
    drill.ban()
    drill.show_tickets(LOCKOUT_S + 5)
    drill.replay_oldest()
    drill.lose_majority(since)
    drill.judge(since)
    drill.finish()
    return drill.findings


if __name__ == "__main__":
    sys.exit(main(__doc__, play, (partial(play, is_planted=True), PLANTED)))
