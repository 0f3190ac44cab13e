#!/usr/bin/env python3
"""A guest's firewall begins to drop one port, on which 1,000 open sessions then send a request. Sessions to its other ports must not notice.

The script then measures a download of 10 MB from another port, and a shell's echo after a migration.
CONTROL=1: no firewall rule; the server only leaves the requests unanswered.
"""
import os, resource, socket, subprocess, sys, time
sys.dont_write_bytecode = True
from testbed import *

SESSION_COUNT = int(os.environ.get("SESSION_COUNT", 1000))
GATEWAY_COUNT = int(os.environ.get("GATEWAY_COUNT", 3))
DOWNLOAD_SIZE, DOWNLOAD_TIMEOUT_S = 10_000_000, 20

SERVER = f"""
import resource, socket, threading
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
def serve_connection(connection):
    while command := connection.recv(1):
        connection.sendall(bytes({DOWNLOAD_SIZE}) if command == b"d" else command)
def greet_connections():
    connections = []
    while True:
        connections.append(web.accept()[0])
        connections[-1].send(b"g")
threading.excepthook = lambda _: None
web, listener = socket.create_server(("", 80), backlog=4096), socket.create_server(("", 22))
threading.Thread(target=greet_connections).start()
print("listening")
while True:
    threading.Thread(target=serve_connection, args=(listener.accept()[0],)).start()
"""


def measure_download(endpoint):
    """Returns the received size, the duration and the longest gap."""
    start = latest = time.monotonic()
    size = gap = 0
    with socket.create_connection(endpoint, timeout=60) as connection:
        connection.send(b"d")
        while size < DOWNLOAD_SIZE and latest - start < DOWNLOAD_TIMEOUT_S:
            size += len(connection.recv(1 << 20))
            gap, latest = max(gap, time.monotonic() - latest), time.monotonic()
    return size, latest - start, gap


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with start_cluster("--controls", 1, "--gateways", GATEWAY_COUNT, "--gateway-cores", 2, "--hosts", 2) as cluster:
        cluster.create_vm("dev")
        cluster.start_guest_program("dev", SERVER)
        shell_endpoint, web_endpoint = cluster.start_forward("dev", 22, stderr=subprocess.DEVNULL), cluster.start_forward("dev", 80, stderr=subprocess.DEVNULL)
        connections = []
        for _ in range(SESSION_COUNT):
            connections.append(socket.create_connection(web_endpoint, timeout=20))
            connections[-1].recv(1)
        shell = socket.create_connection(shell_endpoint, timeout=60)
        shell.send(b"x")
        shell.recv(1)
        if not IS_CONTROL:
            cluster.run_in_guest("dev", "nft", "add table ip filter; add chain ip filter input { type filter hook input priority 0; }; add rule ip filter input tcp dport 80 drop")
        for connection in connections:
            connection.send(bytes(500))
            time.sleep(2 / SESSION_COUNT)
        time.sleep(8)
        cpu_times = read_cpu_times()
        size, duration, gap = measure_download(shell_endpoint)
        log_step(f"download: {size:,} of {DOWNLOAD_SIZE:,} bytes in {duration:.2f} s, longest gap {gap:.2f} s")
        cluster.run_simulator("vm", "migrate", "dev")
        time.sleep(0.05)
        start = time.monotonic()
        shell.send(b"x")
        shell.recv(1)
        stall = time.monotonic() - start
        return size < DOWNLOAD_SIZE or max(gap, stall) > 2, (f"download at {size / duration:,.0f} B/s with a gap of {gap:.2f} s; "
                                                             f"the shell's echo took {stall:.2f} s after the resume; idle CPU share {get_idle_share(cpu_times):.0%}")


run_script(main)
