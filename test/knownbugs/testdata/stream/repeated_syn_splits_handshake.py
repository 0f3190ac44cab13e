#!/usr/bin/env python3
"""Clients connect at 100 a second to a server with a backlog of 5 that accepts and greets at once. The underlay has a delay of 50 ms, and no loss.

CONTROL=1: a delay of 20 ms and 250 clients a second, which also causes SYN cookies, but no repeated SYN.
"""
import selectors, socket, subprocess, sys, time
sys.dont_write_bytecode = True
from testbed import *

CLIENT_COUNT, LIMIT_S, TIMEOUT_S = 300, 15, 100
SERVER = """
import socket
listener = socket.create_server(("", 9000), backlog=5)
print("listening")
connections = []
while True:
    connections.append(listener.accept()[0])
    connections[-1].send(b"g")
"""


def main():
    with start_cluster("--controls", 1, "--gateways", 1, "--hosts", 1) as cluster:
        cluster.create_vm("web")
        cluster.start_guest_program("web", SERVER)
        endpoint = cluster.start_forward("web", 9000, stderr=subprocess.DEVNULL)
        cluster.run_simulator("fault", "network", "--delay", "20ms" if IS_CONTROL else "50ms")
        selector, cpu_times, failures = selectors.DefaultSelector(), read_cpu_times(), []
        for _ in range(CLIENT_COUNT):
            selector.register(socket.create_connection(endpoint), selectors.EVENT_READ, time.monotonic())
            time.sleep(0.004 if IS_CONTROL else 0.01)
        deadline = time.monotonic() + TIMEOUT_S
        while selector.get_map() and time.monotonic() < deadline:
            for key, _ in selector.select(1):
                selector.unregister(key.fileobj)
                try:
                    result = "greeting" if key.fileobj.recv(1) else "EOF"
                except OSError:
                    result = "reset"
                if (duration := time.monotonic() - key.data) > LIMIT_S or result != "greeting":
                    failures.append(f"{result} after {duration:.0f} s")
        failures += [f"nothing after {TIMEOUT_S} s"] * len(selector.get_map())
        log_step(" ".join(cluster.run_in_guest("web", "nstat", "-asz", "TcpExtSyncookiesSent").split()[1:3]))
        return bool(failures), f"{len(failures)} of {CLIENT_COUNT} sessions had no greeting within {LIMIT_S} s: {sorted(set(failures))}; idle CPU share {get_idle_share(cpu_times):.0%}"


run_script(main)
