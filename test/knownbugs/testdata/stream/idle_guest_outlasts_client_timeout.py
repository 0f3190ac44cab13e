#!/usr/bin/env python3
"""A published client ends an upload that its idle guest does not read, and vanishes. The client timeout is 4 s.

CONTROL=1: the guest's socket takes the whole upload.
"""
import socket
from testbed import *

SERVER = """
import select, socket
listener = socket.create_server(("", 9000))
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
print("listening")
connection, poller = listener.accept()[0], select.poll()
poller.register(connection, select.POLLERR)
print(len(poller.poll(12_000)))
"""


def main():
    with start_cluster("--publish", "--controls", 1, "--gateways", 1, "--hosts", 1, "--client-timeout", "4s") as cluster:
        cluster.create_vm("sink")
        guest = cluster.start_guest_program("sink", SERVER)
        connection = socket.create_connection(cluster.publish_service("sink", "sink", 9000, 20001, "--health-interval", "0")[0])
        connection.sendall(bytes(100 if IS_CONTROL else 30_000))
        connection.shutdown(socket.SHUT_WR)
        time.sleep(1)
        cluster.run("nft", "table ip cut { chain input { type filter hook input priority 0; tcp sport 20001 drop; }; }")
        is_reset = bool(int(guest.stdout.readline()))
        return not is_reset, f"the guest has {'a' if is_reset else 'no'} reset after twice the client timeout"


run_script(main)
