"""Where packets go, and how large they are, by docs/internals/packets.md with the lab's default MTU and groups."""

from collections import defaultdict
from ipaddress import IPv4Address, IPv4Network

from .findings import Findings
from .frames import MTU, channel_of
from .keys import Opened
from .pcap import Datagram

SSM = IPv4Network("232.0.0.0/8")
IPV6_AND_UDP_HEADERS = 48
LAYERS = 16
# Ethernet keeps a group's low 23 bits, and switches flood those of 224.0.0.0/23.
ETHERNET_GROUPS, FLOODED = 2**23, 2**9


class Groups:
    def __init__(self) -> None:
        self._shapes: dict[bytes, set[tuple[bytes, int]]] = defaultdict(set)

    def add(self, opened: Opened, datagram: Datagram) -> None:
        self._shapes[opened.key.channel].add((datagram.group, len(datagram.payload)))

    def check(self, findings: Findings) -> None:
        owners: dict[int, bytes] = {}
        firsts: dict[bytes, int] = {}
        for layer, shapes in self._shapes.items():
            name, channel = f"layer {layer.hex()}", channel_of(layer)
            for packed, length in shapes:
                group = IPv4Address(packed)
                first = int(group) - layer[7] % LAYERS
                if group not in SSM:
                    findings.breach("not-ssm", f"{name} went to {group}")
                if first % LAYERS or firsts.setdefault(channel, first) != first or first % ETHERNET_GROUPS < FLOODED:
                    findings.breach("wrong-group", f"{name} went to {group}")
                if (owner := owners.setdefault(first, channel)) != channel:
                    findings.breach("wrong-group", f"{name} shares {group} with channel {owner.hex()}")
                if length + IPV6_AND_UDP_HEADERS > MTU:
                    findings.breach("over-mtu", f"{name} has packets of {length} bytes")
