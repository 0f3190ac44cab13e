#!/usr/bin/env python3
"""A guest's server ends its stream, and is killed with the upload unread. The tunnel loses that one RST. Then the VM migrates, and stdin ends.

CONTROL=1: no datagram is lost.
"""
import subprocess
import time
from testbed import *

UPLOAD = bytes(50_000)
SERVER = """
import os, socket, sys
listener = socket.create_server(("", 9000))
print("listening")
connection, _ = listener.accept()
connection.shutdown(socket.SHUT_WR)
print("accepted")
sys.stdin.readline()
os.kill(os.getpid(), 9)
"""


def main():
    with start_cluster("--controls", 1, "--gateways", 1, "--hosts", 2) as cluster:
        cluster.create_vm("sink")
        server = cluster.start_guest_program("sink", SERVER)
        client = cluster.start("ovgate", "connect", "--half-close-timeout", 0, "sink", 9000, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0)
        client.stdin.write(UPLOAD)
        server.stdout.readline()
        time.sleep(1)
        if not IS_CONTROL:
            cluster.run_simulator("fault", "network", "--loss", 1)
        server.stdin.write("\n")
        server.wait(30)
        time.sleep(0.2)
        cluster.run_simulator("fault", "network")
        cluster.run_simulator("vm", "migrate", "sink")
        time.sleep(2)
        client.stdin.close()
        status = client.wait(60)
        return status == 0, f"connect exited with {status} after the guest had reset the connection with all {len(UPLOAD)} bytes unread"


run_script(main)
