#!/usr/bin/env python3
"""A gateway gets a SYN flood and then freezes. A published client connects, and waits for a greeting.

CONTROL=1: there is no flood.
"""
import itertools
import select
import socket
import struct
from testbed import *


def send_syns(sender, endpoint, indexes):
    destination = socket.inet_aton(endpoint[0])
    for index in indexes:
        source = bytes([127, 0, 1, index >> 14 & 0xFF])
        segment = struct.pack(">HHIIBBH", 1024 + index % (1 << 14), endpoint[1], 0, 0, 0x50, 0x02, 1000)
        checksum = -int.from_bytes(source + destination + b"\0\6\0\x14" + segment, "big") % 0xFFFF
        header = struct.pack(">BBHIBBH", 0x45, 0, 40, 0, 64, 6, 0) + source + destination
        sender.sendto(header + segment + struct.pack(">HH", checksum, 0), (endpoint[0], 0))


def main():
    with start_cluster("--publish", "--controls", 1, "--gateways", 2, "--hosts", 1) as cluster:
        cluster.run_simulator("vm", "create", "server")
        endpoint = cluster.publish_service("echo", "server", 7, 20001)[0]
        sender, indexes = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW), itertools.count()

        def continue_flood():
            send_syns(sender, endpoint, itertools.islice(indexes, 4096))
            return not cluster.read_metrics("gateway", "syn_floods_total")[0].endswith(" 0")

        if not IS_CONTROL:
            wait_until(continue_flood, 30, "gateway-0 counts a flood")
        cluster.run_simulator("node", "freeze", "gateway-0")
        connection = socket.socket()
        connection.setblocking(False)
        connection.connect_ex(endpoint)
        has_ended = bool(select.select([connection], [], [], 8)[0])
        is_connected = bool(select.select([], [connection], [], 0)[1]) and not has_ended
        return is_connected, f"the client is {'still' if is_connected else 'not'} connected 8 s after its gateway froze"


run_script(main)
