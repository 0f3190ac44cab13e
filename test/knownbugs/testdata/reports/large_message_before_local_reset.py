#!/usr/bin/env python3
"""A program writes 100 kB to `forward` in a long pause, and closes with an unread greeting.

CONTROL=1: the message fits the session's credit.
"""
from testbed import *

SERVER = """
import socket
listener = socket.create_server(("", 9000))
print("listening")
connection, size = listener.accept()[0], 0
connection.send(b"greeting")
try:
    while data := connection.recv(1 << 20):
        size += len(data)
except OSError:
    print(size)
"""


def check_message(_):
    run_shell("ovgate-sim up --detach --controls 1 --gateways 2 --hosts 2; ovgate-sim vm create web --kind linux")
    guest, size = start_guest_program("web", SERVER), 30_000 if IS_CONTROL else 100_000
    with open_connection("127.0.0.1", start_forward("web", 9000)) as connection:
        connection.recv(1, socket.MSG_PEEK)
        start_thread(run_shell, "ovgate-sim vm migrate web --blackout 9s")
        run_shell("timeout 20 sh -c 'until ovgate session list --stalled | grep -q paused; do sleep 0.1; done'")
        connection.sendall(bytes(size))
        time.sleep(0.5)
    received_size = int(guest.stdout.readline())
    return received_size < size, f"the guest read {received_size} of {size} bytes before the reset"


run_main(check_message)
