#!/usr/bin/env python3
"""For 40 s, published clients on the gateway's machine write within microseconds of their handshakes.

CONTROL=1: they wait for 1 ms first.
"""
import random
import select
import socket
import struct
from testbed import *


def is_client_reset(endpoint):
    with socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.setblocking(False)
        poller, delay_ns = select.poll(), 1_000_000 if IS_CONTROL else random.randrange(8000)
        poller.register(connection, select.POLLOUT)
        connection.connect_ex(endpoint)
        while not (events := poller.poll(0)):
            pass
        write_time_ns = time.monotonic_ns() + delay_ns
        while time.monotonic_ns() < write_time_ns:
            pass
        if events[0][1] & select.POLLERR:
            return False
        connection.send(b"x")
        # The kernel's own RST arrives during the write. The gateway's process would take longer.
        return bool(connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR))


def main():
    with start_cluster("--publish", "--controls", 1, "--gateways", 1, "--hosts", 1, "--log-level", "warn") as cluster:
        cluster.run_simulator("vm", "create", "server")
        endpoint = cluster.publish_service("echo", "server", 7, 20001)[0]
        deadline, client_count, is_reset = time.monotonic() + 40, 0, False
        while not is_reset and time.monotonic() < deadline:
            client_count, is_reset = client_count + 1, is_client_reset(endpoint)
        return is_reset, f"{'one' if is_reset else 'none'} of {client_count} clients was reset during its first write"


run_script(main)
