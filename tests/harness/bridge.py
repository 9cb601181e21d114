"""Machines that are each a network namespace, on one bridge with no link out. It needs nftables.

The operator is 192.0.2.99. Edges are 192.0.2.1 and up, relays and repeaters 130 and up, and homes 200 and up.
"""

import ctypes
import os
import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import need, sh

SO_ATTACH_FILTER, SO_RCVBUFFORCE, SO_TIMESTAMPNS = 26, 33, 35


def make_bridge():
    sh(
        "mkdir -p /run/netns; mount -t tmpfs none /run/netns; mount --make-rshared /run/netns;"
        f"ip link add hub address 02:00:00:00:00:01 up type bridge mcast_snooping 0; ip address add {v4(99)}/24 dev hub;"
        f"ip address add {v6(99)}/64 dev hub nodad; ip route add default dev hub"
    )


def v4(n):
    return f"192.0.2.{n}"


def v6(n):
    return f"2001:db8::{n}"


def host(name, n, ipv4=True, ipv6=False):
    """Makes a machine, whose port of the bridge is p-NAME."""
    sh(
        f"ip netns add {name}; ip link add p-{name} up master hub type veth peer name eth0 netns {name};"
        f"ip -n {name} link set lo up; ip -n {name} link set eth0 up"
    )
    if ipv4:
        sh(f"ip -n {name} address add {v4(n)}/24 dev eth0; ip -n {name} route add 224.0.0.0/4 dev eth0")
    if ipv6:
        sh(f"ip -n {name} address add {v6(n)}/64 dev eth0 nodad")
    return name


def without_multicast(name):
    sh(
        f"nft 'table bridge homes {{ chain to-{name} {{ type filter hook forward priority 0; oifname p-{name} udp dport 4434 drop; }}; }}'"
    )
    return name


def enter(name):
    """Moves this thread to a machine."""
    need(ctypes.CDLL(None).setns(os.open(f"/run/netns/{name}", os.O_RDONLY), 0) == 0, f"can't enter {name}")


def socket_on(name, family):
    """A UDP socket on another machine."""
    with ThreadPoolExecutor(1, initializer=enter, initargs=[name]) as there:
        made = there.submit(socket.socket, family, socket.SOCK_DGRAM).result()
    made.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
    return made


def sniff(port, take, multicast=True):
    """Calls take(time, source, destination, protocol, source port, payload) for each IP packet at a host's port of the bridge.

    The time is the kernel's, since on a busy machine the script reads packets seconds late.
    """
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 << 20)
    tap.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    if not multicast:
        # A filter that drops a frame if the first byte of its destination is odd.
        steps = [(0x30, 0, 0, 0), (0x45, 0, 1, 1), (0x06, 0, 0, 0), (0x06, 0, 0, 1 << 17)]
        program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in steps))
        tap.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", len(steps), ctypes.addressof(program)))
    tap.bind((f"p-{port}", 3))

    def run():
        while True:
            frame, [(_, _, stamp)], _, _ = tap.recvmsg(1 << 17, 64)
            seconds, nanoseconds = struct.unpack("ll", stamp)
            ip = frame[14:]
            if frame[12:14] == b"\x08\x00":
                family, ends, protocol, rest = socket.AF_INET, (ip[12:16], ip[16:20]), ip[9], ip[(ip[0] & 15) * 4 :]
            elif frame[12:14] == b"\x86\xdd":
                family, ends, protocol, rest = socket.AF_INET6, (ip[8:24], ip[24:40]), ip[6], ip[40:]
            else:
                continue
            if protocol in (6, 17):
                take(
                    seconds + nanoseconds / 1e9,
                    *(socket.inet_ntop(family, it) for it in ends),
                    protocol,
                    struct.unpack("!H", rest[:2])[0],
                    rest[8:],
                )

    threading.Thread(target=run, daemon=True).start()
