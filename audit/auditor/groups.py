"""Where packets go, and how large they are, by docs/internals/packets.md with the lab's default MTU and groups."""

from collections import defaultdict
from ipaddress import IPv4Address, IPv4Network

from .coding import MTU
from .companions import is_companion
from .findings import Findings
from .keys import Opened
from .pcap import Datagram

SSM = IPv4Network("232.0.0.0/8")
IPV6_AND_UDP_HEADERS = 48
# Ethernet keeps a group's low 23 bits, and switches flood those of 224.0.0.0/23.
ETHERNET_GROUPS, FLOODED = 2**23, 2**9


class Groups:
    def __init__(self) -> None:
        self._shapes: dict[bytes, set[tuple[bytes, int, bool]]] = defaultdict(set)

    def add(self, opened: Opened, datagram: Datagram) -> None:
        self._shapes[opened.key.channel].add((datagram.group, len(datagram.payload), is_companion(opened.frames)))

    def check(self, findings: Findings) -> None:
        owners: dict[bytes, bytes] = {}
        for channel, shapes in self._shapes.items():
            name = f"channel {channel.hex()}"
            if len({packed for packed, _, _ in shapes}) > 1:
                findings.breach("wrong-group", f"{name} went to several groups")
            for packed, length, companion in shapes:
                group = IPv4Address(packed)
                if group not in SSM:
                    findings.breach("not-ssm", f"{name} went to {group}")
                if companion == (int(group) % 8 == 0) or int(group) % ETHERNET_GROUPS < FLOODED:
                    findings.breach("wrong-group", f"{name} went to {group}")
                if (owner := owners.setdefault(packed, channel)) != channel:
                    findings.breach("wrong-group", f"{name} shares {group} with channel {owner.hex()}")
                if length + IPV6_AND_UDP_HEADERS > MTU:
                    findings.breach("over-mtu", f"{name} has packets of {length} bytes")
