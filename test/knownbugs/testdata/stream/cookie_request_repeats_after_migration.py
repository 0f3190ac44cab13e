#!/usr/bin/env python3
"""A guest with SYN cookies reads a request and closes with a RST, which its host cannot deliver. It then migrates.

CONTROL=1 ends the partition instead of migrating.
"""
import socket
from testbed import *

SERVER = """
import socket, struct, sys, threading
listener, requests = socket.create_server(("", 9000)), []
def serve_connections():
    while True:
        with listener.accept()[0] as connection:
            if not requests:
                print("accepted")
            requests.append(connection.recv(100))
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        if len(requests) == 1:
            print("closed")
print("listening")
threading.Thread(target=serve_connections, daemon=True).start()
sys.stdin.readline()
print(requests.count(b"request"))
"""


def main():
    with start_cluster("--controls", 1, "--gateways", 1, "--hosts", 3) as cluster:
        cluster.create_vm("web", "--host", "host-0")
        cluster.run_in_guest("web", "sysctl", "-qw", "net.ipv4.tcp_syncookies=2")
        server = cluster.start_guest_program("web", SERVER)
        connection = socket.create_connection(cluster.start_forward("web", 9000, stderr=subprocess.DEVNULL), timeout=60)
        server.stdout.readline()
        cluster.run_simulator("fault", "partition", "host-0", "gateway-0", "--one-way")
        connection.send(b"request")
        server.stdout.readline()
        if IS_CONTROL:
            cluster.run_simulator("fault", "heal")
        else:
            cluster.run_simulator("vm", "migrate", "web", "--to", "host-1")
        with contextlib.suppress(ConnectionResetError):
            connection.recv(1)
        server.stdin.write("\n")
        count = int(server.stdout.readline())
        return count > 1, f"the client sent one request on one session, and the server read it {count} times"


run_script(main)
