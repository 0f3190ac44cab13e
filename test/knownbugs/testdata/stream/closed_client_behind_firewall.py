#!/usr/bin/env python3
"""A published client closes after its upload, and its firewall drops the keepalives. The guest reads after twice the client timeout.

CONTROL=1: there is no firewall.
"""
import socket
from testbed import *

SERVER = """
import contextlib, socket, time
listener = socket.create_server(("", 9000))
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
print("listening")
connection, size = listener.accept()[0], 0
time.sleep(9)
with contextlib.suppress(ConnectionResetError):
    while chunk := connection.recv(4096):
        size += len(chunk)
print(size)
"""


def main():
    with start_cluster("--publish", "--controls", 1, "--gateways", 1, "--hosts", 1, "--client-timeout", "4s") as cluster:
        cluster.create_vm("sink")
        guest = cluster.start_guest_program("sink", SERVER)
        connection = socket.create_connection(cluster.publish_service("sink", "sink", 9000, 20001, "--health-interval", "0")[0])
        connection.sendall(bytes(30_000))
        connection.close()
        time.sleep(1)
        if not IS_CONTROL:
            cluster.run("nft", "table ip cut { chain input { type filter hook input priority 0; tcp sport 20001 drop; }; }")
        size = int(guest.stdout.readline())
        return size < 30_000, f"the guest read {size} of 30000 acknowledged bytes"


run_script(main)
