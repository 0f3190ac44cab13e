#!/usr/bin/env python3
"""Published clients get a RST within 5 s of their gateway's freeze if a backup survives.

gateway-0 has not heard the other gateways for 20 s, while they hear it. CONTROL=1 cuts both directions.
"""
import sys
sys.dont_write_bytecode = True
import socket
from simcluster import *


def test_reset(cluster):
    cluster.run_sim("up", "--detach", "--publish")
    cluster.run_sim("vm", "create", "web")
    endpoint = (cluster.get_gateway("gateway-0")["public_address"], cluster.publish_service("web", 79))
    client = socket.create_connection(endpoint, 30)
    client.recv(100)
    cluster.run_sim("fault", "partition", "gateway-1,gateway-2", "gateway-0", f"--one-way={not IS_CONTROL}")
    time.sleep(20)
    cluster.run_sim("node", "freeze", "gateway-0")
    loss_time = time.monotonic()
    try:
        result = client.recv(100)
    except OSError as error:
        result = error
    elapsed = time.monotonic() - loss_time
    log_step(f"gateway-0 is {cluster.get_gateway('gateway-0')['state']}")
    return elapsed > 5 or not isinstance(result, ConnectionResetError), f"the client's read ended with {result!r} after {elapsed:.1f} s"


run_test(test_reset)
