#!/usr/bin/env python3
"""A guest repeats one segment of an open session, while no gateway answers.

CONTROL=1: the copies have another source port.
"""
import socket
from testbed import *

COPY_COUNT = 20_000
SERVER = """
import socket, sys, time
listener = socket.create_server(("", 9000))
link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
print("listening")
connection = listener.accept()[0]
connection.send(b"greeting")
frame = b""
while not frame.endswith(b"greeting"):
    frame, address = link.recvfrom(2000)
sys.stdin.readline()
for _ in range(int(sys.argv[1]) // 20):
    for _ in range(20):
        link.sendto(frame[:34] + int(sys.argv[2]).to_bytes(2, "big") + frame[36:], address[:2])
    time.sleep(0.001)
print("sent")
sys.stdin.readline()
"""


def main():
    with start_cluster("--controls", 1, "--gateways", 1, "--hosts", 3) as cluster:
        cluster.create_vm("sender", "--host", "host-0")
        guest = cluster.start_guest_program("sender", SERVER, COPY_COUNT, 9001 if IS_CONTROL else 9000)
        connection = socket.create_connection(cluster.start_forward("sender", 9000), timeout=30)
        connection.recv(100)
        cluster.run_simulator("fault", "partition", "host-0", "gateways")
        guest.stdin.write("\n")
        guest.stdout.readline()
        count = max(int(float(line.split()[-1])) for line in cluster.read_metrics("host", "ovgate_host_packets_total"))
        return count > COPY_COUNT // 2, f"the agent tunneled {count} packets for {COPY_COUNT} copies of one segment"


run_script(main)
