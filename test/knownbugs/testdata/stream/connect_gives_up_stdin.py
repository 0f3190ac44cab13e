#!/usr/bin/env python3
"""A guest without D-SACK half-closes and keeps reading. The producer of the stdin of `connect` writes 15 s later.

CONTROL=1 writes at once.
"""
import subprocess
from testbed import *

IDLE_TIME_S, MESSAGE = 0 if IS_CONTROL else 15, b"reply"
SERVER = """
import socket
with open("/proc/sys/net/ipv4/tcp_dsack", "w") as setting:
    setting.write("0")
listener = socket.create_server(("", 9000))
print("listening")
connection = listener.accept()[0]
connection.shutdown(socket.SHUT_WR)
print(len(connection.makefile("rb").read()))
"""


def main():
    with start_cluster("--controls", 1, "--gateways", 2, "--hosts", 1) as cluster:
        cluster.create_vm("web")
        guest = cluster.start_guest_program("web", SERVER)
        client = cluster.start("ovgate", "connect", "web", 9000, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        client.stdout.read()
        with contextlib.suppress(subprocess.TimeoutExpired):
            client.wait(IDLE_TIME_S)
        with contextlib.suppress(BrokenPipeError):
            os.write(client.stdin.fileno(), MESSAGE)
        client.stdin.close()
        if client.wait(30) != 0:
            raise RuntimeError(f"connect exited with {client.returncode}, expected 0")
        size = int(guest.stdout.readline())
        return size < len(MESSAGE), f"connect exited with 0, and the guest read EOF after {size} of {len(MESSAGE)} bytes"


run_script(main)
