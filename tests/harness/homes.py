"""A home whose line has a rate, behind a bridge that sends it only the groups that it has joined."""

from pathlib import Path

from harness import ended, need, sh
from harness.bridge import host
from harness.provider import Provider


class SnoopingProvider(Provider):
    def make_network(self):
        super().make_network()
        sh("ip link set hub type bridge mcast_snooping 1 mcast_igmp_version 3 mcast_mld_version 2")
        sh("ip link set hub type bridge mcast_query_response_interval 10; ip link set hub type bridge mcast_querier 1")


class Home:
    def __init__(self, lab, mbit, ipv6=False):
        self.lab, self.name, self.downloads = lab, host("home", 200, ipv6=ipv6), 0
        sh("bridge link set dev p-home fastleave on mcast_flood off")
        self.set_rate(mbit)

    def set_rate(self, mbit):
        sh(f"tc qdisc replace dev p-home root tbf rate {mbit}mbit burst 30k latency 50ms")

    def filter(self, rule):
        """Applies a rule of nftables to what crosses its line, either way."""
        sh("nft", f"table bridge line {{ chain pass {{ type filter hook forward priority 0; {rule}; }}; }}")

    def start(self, title, profile="fleet/console.toml"):
        self.downloads += 1
        Path("token").write_text(self.lab.token("player"))
        self.title, self.copy, self.log = title, Path(f"copy-{self.downloads}"), Path(f"get-{self.downloads}.log")
        line = f"get --profile {profile} --token-file token {title} -o {self.copy} --log tidecast_receiver=debug"
        self.get = self.lab.start_on(self.name, line, self.log)

    def finishes(self, seconds):
        """Whether its download ends within so long. One that fails or brings wrong bytes ends the script."""
        code = ended(self.get, seconds)
        if code is not None:
            need(code == 0 and self.copy.read_bytes() == Path(f"{self.title}.bin").read_bytes(), self.said()[-800:])
        return code is not None

    def said(self):
        return self.log.read_text()
