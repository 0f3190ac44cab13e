#!/usr/bin/env python3
"""A half-closed published client starts to read a blocked download while its packets are dropped for 14 s.

CONTROL=1: the client does not half-close.
"""
import select
import socket
from testbed import *

SERVER = """
import socket
listener = socket.create_server(("", 9000))
print("listening")
listener.accept()[0].sendall(bytes(64 << 20))
"""


def main():
    with start_cluster("--publish", "--controls", 1, "--gateways", 1, "--hosts", 1) as cluster:
        cluster.create_vm("source")
        cluster.start_guest_program("source", SERVER)
        connection = socket.create_connection(cluster.publish_service("source", "source", 9000, 20001, "--health-interval", "0")[0])
        if not IS_CONTROL:
            connection.shutdown(socket.SHUT_WR)
        time.sleep(2)
        cluster.run("nft", "table ip cut { chain input { type filter hook input priority 0; tcp dport 20001 drop; }; }")
        while select.select([connection], [], [], 14)[0] and connection.recv(1 << 20):
            pass
        cluster.run("nft", "delete table ip cut")
        has_continued = bool(select.select([connection], [], [], 5)[0])
        return not has_continued, f"the download has {'' if has_continued else 'not '}continued 5 s after the outage"


run_script(main)
