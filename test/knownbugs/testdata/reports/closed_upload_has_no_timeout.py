#!/usr/bin/env python3
"""A program uploads through `forward` and closes. The guest only writes.

CONTROL=1: the upload fits the guest's receive buffer.
"""
import select
from testbed import *

SERVER = """
import socket, time
listener = socket.create_server(("", 9000))
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
print("listening")
connection = listener.accept()[0]
try:
    while True:
        time.sleep(0.2)
        connection.send(b"x")
except OSError:
    print("reset")
"""


def check_reset(_):
    run_shell("ovgate-sim up --detach --controls 1 --gateways 2 --hosts 1 --client-timeout 6s; ovgate-sim vm create web --kind linux")
    guest = start_guest_program("web", SERVER)
    with open_connection("127.0.0.1", start_forward("web", 9000)) as connection:
        connection.sendall(bytes(100 if IS_CONTROL else 50_000))
    if select.select([guest.stdout], [], [], 18)[0]:
        return False, "the guest was reset"
    return True, "the guest still writes after three client timeouts"


run_main(check_reset)
