#!/usr/bin/env python3
"""A guest sends 300 kB, sees all of it acknowledged, and resets. A published client reads 800 bytes and writes one every 100 ms for 15 s.

CONTROL=1: the client reads 4,000 bytes every 100 ms.
"""
import socket
from testbed import *

SIZE, READ_SIZE, SLOW_READ_COUNT = 300_000, 4000 if IS_CONTROL else 800, 150
SERVER = """
import fcntl, socket, struct, sys, termios, time
listener = socket.create_server(("", 9000))
print("listening")
connection = listener.accept()[0]
connection.sendall(bytes(int(sys.argv[1])))
while struct.unpack("i", fcntl.ioctl(connection, termios.TIOCOUTQ, b"0000"))[0]:
    time.sleep(0.01)
connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
connection.close()
print("acknowledged")
"""


def count_bytes(endpoint):
    size = read_count = 0
    with socket.create_connection(endpoint, timeout=30) as connection, contextlib.suppress(ConnectionResetError):
        while chunk := connection.recv(READ_SIZE):
            size, read_count = size + len(chunk), read_count + 1
            if read_count < SLOW_READ_COUNT:
                time.sleep(0.1)
                with contextlib.suppress(ConnectionError):
                    connection.send(b"x")
    return size


def main():
    with start_cluster("--publish", "--controls", 1, "--gateways", 2, "--hosts", 1) as cluster:
        cluster.create_vm("source")
        guest = cluster.start_guest_program("source", SERVER, SIZE)
        size = count_bytes(cluster.publish_service("source", "source", 9000, 20001, "--health-interval", "0")[0])
        if size == 0 or not guest.stdout.readline():
            raise RuntimeError(f"the client read {size} bytes, and the guest did not complete its write")
        return size < SIZE, f"a client that never stalled read {size} of {SIZE} acknowledged bytes"


run_script(main)
