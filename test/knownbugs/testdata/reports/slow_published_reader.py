#!/usr/bin/env python3
"""A guest sends 300 kB, sees all of it acknowledged, and resets. A published client on another machine reads 2 kB/s for 15 s, and writes.

CONTROL=1: the client does not write.
"""
import contextlib
import fcntl
import struct
import termios
from testbed import *

SIZE, READ_SIZE, SLOW_READ_COUNT = 300_000, 200, 150


def send_and_reset(connection):
    connection.sendall(bytes(SIZE))
    while struct.unpack("i", fcntl.ioctl(connection, termios.TIOCOUTQ, b"0000"))[0]:
        time.sleep(0.01)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def check_download(directory):
    site = Site(directory, host_count=1)
    site.start_published_nodes()
    site.create_vm("web")
    site.add_machine("laptop", "192.0.2.200")
    start_server("web", 9000, send_and_reset)
    connection, size = open_connection("192.0.2.121", site.publish_port("web", 9000), "laptop"), 0
    for _ in range(SLOW_READ_COUNT):
        size += len(connection.recv(READ_SIZE))
        time.sleep(0.1)
        if not IS_CONTROL:
            with contextlib.suppress(OSError):
                connection.send(b"x")
    size += len(read_to_end(connection)[0])
    return size < SIZE, f"a client that never stalled read {size} of {SIZE} acknowledged bytes"


run_main(check_download)
