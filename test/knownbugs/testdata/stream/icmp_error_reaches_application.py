#!/usr/bin/env python3
"""A guest's server has IP_RECVERR on its socket and streams data, while its host is cut off for 2 s and the VM then migrates.

CONTROL=1: without IP_RECVERR.
"""
import socket, subprocess, sys, time
sys.dont_write_bytecode = True
from testbed import *

SERVER = """
import socket, sys, time
listener = socket.create_server(("", 9000))
listener.setsockopt(socket.IPPROTO_IP, 11, int(sys.argv[1]))  # IP_RECVERR
print("listening")
connection = listener.accept()[0]
try:
    for _ in range(100):
        connection.sendall(bytes(300_000))
        time.sleep(0.1)
    print("no error")
except OSError as error:
    print(error)
"""


def main():
    with start_cluster("--controls", 1, "--gateways", 1, "--hosts", 3) as cluster:
        cluster.create_vm("web", "--host", "host-0")
        server = cluster.start_guest_program("web", SERVER, int(not IS_CONTROL))
        connection = socket.create_connection(cluster.start_forward("web", 9000))
        connection.recv(1)
        cluster.start("cat", stdin=connection, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        cluster.run_simulator("fault", "partition", "host-0", "gateways")
        time.sleep(2)
        cluster.run_simulator("vm", "migrate", "web")
        result = server.stdout.readline().strip()
        return result != "no error", f"the server's writes ended with: {result}"


run_script(main)
