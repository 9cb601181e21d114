"""A fleet whose edges, relays and repeaters are machines of the bridge."""

import select
import socket
import threading
from pathlib import Path

from harness import background, inside, sh, wait_for
from harness.bridge import host, make_bridge, socket_on, v4, v6
from harness.lab import Lab


class Provider(Lab):
    """Edge N's machine is edgeN. With `dual`, the edges have IPv6 too."""

    def __init__(self, slowest="25Mbit", fastest="100Mbit", dual=False, threads=2):
        super().__init__()
        self.slowest, self.fastest, self.dual, self.threads = slowest, fastest, dual, threads
        self.rates = f"--backbone 10Gbit --slowest-line {slowest} --fastest-line {fastest}"
        self.relays = []

    def make_network(self):
        make_bridge()

    def host(self, n):
        return f"{v4(n + 1)}+{v6(n + 1)}" if self.dual else v4(n + 1)

    def found(self, count):
        self.init(count, "--interface", "eth0")
        for n in range(count):
            self.wrappers[n] = inside(host(f"edge{n}", n + 1, ipv6=self.dual))
        self.bring_up(*range(count), seconds=60)
        return self

    def title(self, name, size):
        return self.publish(name, size=int(size), options="")

    def serves(self, edge):
        return sh("curl -s -m 1 http://127.0.0.1:9433/health", on=f"edge{edge}", check=False).startswith("serving")

    def set_map(self, more=""):
        """Relays and repeaters are on the link `north`, and homes on its `street`. `more` is added to the street."""
        Path("map.toml").write_text(
            f'''slowest_line = "{self.slowest}"\nfastest_line = "{self.fastest}"
[[link]]\nname = "backbone"\nrate = "10Gbit"
[[link]]\nname = "north"\nparent = "backbone"\nrate = "10Gbit"\nprefixes = ["192.0.2.128/25", "2001:db8::100/120"]
[[link]]\nname = "street"\nparent = "north"\nrate = "5Gbit"\nprefixes = ["192.0.2.192/26", "2001:db8::200/120"]
{more}\n'''
            + "\n".join(self.relays)
        )
        self.admin("network set map.toml")

    def drop_at_edges(self, rules):
        """Each edge applies these nftables rules to the packets that come in."""
        for n in self.edges:
            sh(
                "nft",
                f"table inet wall {{ chain in {{ type filter hook input priority 0; {rules} }}; }}",
                on=f"edge{n}",
            )

    def block_udp_upstream(self):
        """As a home's router would: UDP leaves the console with no error, and never arrives."""
        self.drop_at_edges(
            f"ip saddr {v4(200)}-{v4(254)} meta l4proto udp drop; ip6 saddr {v6(200)}-{v6(254)} meta l4proto udp drop;"
        )

    def add_relay(self, name, n, size="2GB"):
        """The next map will have it."""
        command = (
            f"init-relay {host(name, n)} --link north --address {v4(n)}:4433 --rate 1Gbit --size {size} --out {name}"
        )
        self.relays.append(self.admin(command, quiet=True).out)
        sh(f"sed -i '1i threads = 1' {name}/relay.toml")

    def start_on(self, name, line, log=None):
        return background([*inside(name), self.program, *line.split()], log or f"{name}.log")

    def start_relay(self, name, log="tidecast=info"):
        return self.start_on(name, f"relay --config {name}/relay.toml --log {log}")

    def relay_status(self, name):
        return next((it for it in self.status().get("relays", []) if it["name"] == name), {})

    def await_relay(self, name):
        wait_for(lambda: self.relay_status(name).get("titles"), 90, f"{name} to serve")

    def start_repeater(self, name, options=""):
        return self.start_on(name, f"repeater --upstream eth0 --serve 192.0.2.0/24,2001:db8::/64 {options}")


class Front:
    """A proxy on port 2268 of a repeater's machine, with the real repeater behind it. `down` passes each datagram on to a console."""

    def __init__(self, lab, name, address):
        lab.start_repeater(name, "--port 2269")
        self.name, self.address, self.family = name, address, socket.AF_INET6 if ":" in address else socket.AF_INET
        self.socket = socket_on(name, self.family)
        self.socket.bind((address, 2268))
        self.down = self.socket.sendto
        threading.Thread(target=self._run, daemon=True).start()

    def _run(self):
        backs, consoles = {}, {}
        while True:
            for ready in select.select([self.socket, *consoles], [], [])[0]:
                datagram, sender = ready.recvfrom(9999)
                if ready is not self.socket:
                    self.down(datagram, consoles[ready])
                    continue
                if sender not in backs:
                    backs[sender] = socket_on(self.name, self.family)
                    consoles[backs[sender]] = sender
                backs[sender].sendto(datagram, (self.address, 2269))
