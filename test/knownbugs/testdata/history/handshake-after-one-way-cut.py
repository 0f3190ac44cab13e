#!/usr/bin/env python3
"""A published client whose connect succeeded at the start of a host's cut gets its reply within 2 s of the cut's end.

The cut lasts 8 s and drops only the host's packets to the gateways. VARIANT=migrate moves the VM to a reachable host instead of healing.
KIND=linux selects a Linux guest. CONTROL=1 cuts both directions.
"""
import os, socket, sys
sys.dont_write_bytecode = True
from simcluster import *

SERVER = "import socket\nlistener = socket.create_server(('0.0.0.0', 79))\nwhile True: listener.accept()[0].sendall(b'greeting')"


def test_handshake(cluster):
    kind = os.environ.get("KIND", "netstack")
    cluster.run_sim("up", "--detach", "--publish", "--controls", 1, "--gateways", 1)
    cluster.run_sim("vm", "create", "web", "--host", "host-0", "--kind", kind)
    if kind == "linux":
        cluster.start_program("ovgate-sim", "vm", "exec", "web", "--", sys.executable, "-c", SERVER, stderr=subprocess.DEVNULL)
    endpoint = cluster.publish_service("web", "gateway-0")
    cluster.run_ovgate("service", "publish", "web", "--tenant", "demo", "--health-interval", 0)
    cluster.run_sim("fault", "partition", "host-0", "gateways", f"--one-way={not IS_CONTROL}".lower())
    clients = [socket.create_connection(endpoint, 60) for _ in range(5)]
    time.sleep(8)
    cluster.run_sim(*("vm migrate web" if os.environ.get("VARIANT") == "migrate" else "fault heal").split())
    start, results = time.monotonic(), []
    for client in clients:
        try:
            results.append(("greeting" if client.recv(100) else "EOF", round(time.monotonic() - start, 1)))
        except OSError as error:
            results.append((type(error).__name__, round(time.monotonic() - start, 1)))
    return any(result != "greeting" or seconds > 2 for result, seconds in results), f"seconds after the VM became reachable: {results}"


run_test(test_handshake)
