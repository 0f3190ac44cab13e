#!/usr/bin/env python3
"""A service is unpublished while one gateway is cut off from the control plane. A client connects to that gateway 5 s later.

CONTROL=1: there is no partition.
"""
import socket
from testbed import *


def main():
    with start_cluster("--publish", "--controls", 1, "--gateways", 2, "--hosts", 1) as cluster:
        cluster.run_simulator("vm", "create", "server")
        endpoint = cluster.publish_service("echo", "server", 7, 20001)[0]
        if not IS_CONTROL:
            cluster.run_simulator("fault", "partition", "gateway-0", "controls")
        cluster.run("ovgate", "service", "unpublish", "echo")
        time.sleep(5)
        is_served = False
        with contextlib.suppress(ConnectionError), socket.create_connection(endpoint, 30) as connection:
            connection.sendall(b"x")
            is_served = connection.recv(1) == b"x"
        return is_served, f"the unpublished service is {'still' if is_served else 'not'} served"


run_script(main)
