#!/usr/bin/env python3
"""A published client whose connect has succeeded waits for its guest.

MODE=backlog (default): the server has a backlog of 2 and accepts nothing for 7 s. CONTROL=1: the backlog is 128.
MODE=cut: the host is cut off from the gateways for 4 s, just before the clients connect. CONTROL=1: there is no cut.
"""
import sys
sys.dont_write_bytecode = True
import socket
import os
import subprocess
import threading
from simcluster import *

MODE = os.environ.get("MODE", "backlog")
CLIENT_COUNT = 10
SERVER = """
import socket, sys
listener = socket.create_server(("", 80), backlog=int(sys.argv[1]))
print("listening")
sys.stdin.readline()
while True:
    try:
        with listener.accept()[0] as connection:
            connection.sendall(connection.recv(100))
    except OSError:
        pass
"""


def test_published_clients(cluster):
    cluster.run_sim("up", "--detach", "--controls", 1, "--gateways", 2, "--hosts", 3, "--publish")
    cluster.run_sim("vm", "create", "web", "--kind", "linux", "--host", "host-0")
    backlog = 2 if MODE == "backlog" and not IS_CONTROL else 128
    server = cluster.start_program("ovgate-sim", "vm", "exec", "web", "--", sys.executable, "-u", "-c", SERVER, backlog,
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    server.stdout.readline()
    port = cluster.publish_service("web", 80)
    address = cluster.get_gateway("gateway-0")["public_address"]
    time.sleep(1)
    if MODE == "cut" and not IS_CONTROL:
        cluster.run_sim("fault", "partition", "host-0", "gateways")
    if MODE == "cut":
        server.stdin.write(b"accept\n")
    failure_delays, threads = [], []

    def read_reply(connection, start_time):
        try:
            reply = connection.recv(100)
        except OSError as error:
            reply = error
        log_step(f"{reply!r} after {time.monotonic() - start_time:.1f} s")
        if reply != b"request":
            failure_delays.append(time.monotonic() - start_time)

    for _ in range(CLIENT_COUNT):
        connection = socket.create_connection((address, port), timeout=25)
        connection.sendall(b"request")
        threads.append(threading.Thread(target=read_reply, args=(connection, time.monotonic())))
        threads[-1].start()
        time.sleep(0.03)
    if MODE == "cut":
        time.sleep(4)
        cluster.run_sim("fault", "heal")
    else:
        time.sleep(7)
        server.stdin.write(b"accept\n")
    for thread in threads:
        thread.join()
    return bool(failure_delays), f"{len(failure_delays)} of {CLIENT_COUNT} connected published clients lost their request, after at most {max(failure_delays, default=0):.1f} s"


run_test(test_published_clients)
