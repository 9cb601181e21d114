"""A dual-stack fleet on the kernel's network, behind one host name. It needs namespaces of its own: see `audit/run`."""

import shutil
import signal
import socket
import subprocess
from pathlib import Path

NAME = "edges.test"
PEER_PORT = 4435


def system(command: str) -> None:
    subprocess.run(command.split(), check=True)


class KernelFleet:
    def __init__(self, binary: Path, folder: Path, edges: int) -> None:
        if [name for _, name in socket.if_nameindex()] != ["lo"]:
            raise RuntimeError(
                "this changes routes and mounts, so run it under `unshare --map-root-user --net --mount`"
            )
        self.binary, self.folder, self.edges = binary, folder, range(edges)
        self.ipv4 = [f"127.0.0.{edge + 11}" for edge in self.edges]
        self.ipv6 = [f"2001:db8::{edge + 11}" for edge in self.edges]
        self.crashes: list[str] = []
        system("ip link set lo up multicast on")
        for address in self.ipv6:
            system(f"ip address add {address}/128 dev lo nodad")
        system("ip -6 route add local ff3e::/16 dev lo table local")
        hosts = folder.parent / "hosts"
        hosts.write_text("".join(f"{address} {NAME}\n" for address in self.ipv4 + self.ipv6))
        system(f"mount --bind {hosts} /etc/hosts")
        system("nft add table ip audit")
        system("nft add chain ip audit cut { type filter hook input priority 0 ; }")
        rates = "--backbone 1Gbit --slowest-line 2Mbit --fastest-line 20Mbit --interface lo"
        pairs = map("+".join, zip(self.ipv4, self.ipv6, strict=True))
        init = [str(binary), "init", "--dir", str(folder), "--profile-edges", f"{NAME}:4433", *rates.split(), *pairs]
        subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
        self._processes = {edge: self._spawn(edge) for edge in self.edges}

    def home(self, edge: int) -> Path:
        return self.folder / f"edge-{edge}"

    def profile(self, address: str = NAME) -> bytes:
        """The console profile, with this in place of the fleet's host name."""
        host = f"[{address}]" if ":" in address else address
        return (self.folder / "console.toml").read_text().replace(NAME, host).encode()

    def _spawn(self, edge: int) -> subprocess.Popen[bytes]:
        with (self.home(edge) / "edge.log").open("ab") as log:
            command = [str(self.binary), "edge", "--config", str(self.home(edge) / "edge.toml")]
            return subprocess.Popen(command, stdout=log, stderr=log)

    def send(self, edge: int, number: signal.Signals) -> None:
        self._processes[edge].send_signal(number)

    def kill(self, edge: int) -> None:
        self.send(edge, signal.SIGKILL)
        if (code := self._processes[edge].wait()) != -signal.SIGKILL:
            self.crashes.append(f"edge {edge} ended by itself, with {code}")

    def restart(self, edge: int) -> None:
        self._processes[edge] = self._spawn(edge)

    def cut_off(self, edge: int) -> None:
        """From the other edges and the operator. Consoles still reach it."""
        system(f"nft add rule ip audit cut ip daddr {self.ipv4[edge]} udp dport {PEER_PORT} drop")
        system(f"nft add rule ip audit cut ip saddr {self.ipv4[edge]} udp sport {PEER_PORT} drop")

    def heal(self) -> None:
        system("nft flush chain ip audit cut")

    def back_up(self, edge: int) -> None:
        self.kill(edge)
        shutil.copytree(self.home(edge) / "data", self.home(edge) / "backup")
        self.restart(edge)

    def restore(self) -> None:
        """Stops every edge, puts back the backups that there are, empties the other disks, and starts them all."""
        for edge in self.edges:
            self.kill(edge)
        for edge in self.edges:
            shutil.rmtree(self.home(edge) / "data")
            if (self.home(edge) / "backup").exists():
                shutil.copytree(self.home(edge) / "backup", self.home(edge) / "data")
            self.restart(edge)

    def close(self) -> None:
        for process in self._processes.values():
            process.kill()
            process.wait()
