#!/usr/bin/env python3
"""Published clients of gateways on the losing side of a partition must be reset within 5 s.

VARIANT=rack (default): both gateway nodes are cut off from the control nodes and hosts.
VARIANT=node: the only gateway node, with two processes, is cut off from all other nodes.
CONTROL=1 cuts off a single process from all nodes instead.
"""
import os, sys
sys.dont_write_bytecode = True
import select
import socket
from simcluster import *

OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", 30))


def test_published_reset(cluster):
    is_rack = os.environ.get("VARIANT", "rack") == "rack"
    cluster.run_sim("up", "--detach", "--publish", "--gateways", 2 if is_rack else 1, "--gateway-processes", 1 if is_rack or IS_CONTROL else 2)
    cluster.run_sim("vm", "create", "web")
    endpoint = (cluster.get_gateway("gateway-0")["public_address"], cluster.publish_service("web", 79))
    clients = [socket.create_connection(endpoint, 5) for _ in range(6)]
    for client in clients:
        client.recv(100)
    brokered = open_sessions_on(cluster, "web", "gateway-0", 1)[0]
    sides = ("gateway-0", "controls,gateways,hosts") if IS_CONTROL and is_rack else ("gateways", "controls,hosts")
    cluster.run_sim("fault", "partition", *sides)
    cut_time, reset_times = time.monotonic(), {}
    while time.monotonic() < cut_time + OBSERVATION_SECONDS and len(reset_times) < len(clients):
        time.sleep(0.2)
        for index, client in enumerate(clients):
            try:
                if index % 2 and index not in reset_times:
                    client.send(b"request\n")
                if select.select([client], [], [], 0)[0] and not client.recv(4096):
                    raise ConnectionError
            except ConnectionError:
                reset_times.setdefault(index, round(time.monotonic() - cut_time, 1))
    log_step(f"gateway states: {[(row['name'], row['state']) for row in cluster.list_objects('gateway')]}")
    log_step(f"the brokered session ended after {brokered.end_time and round(brokered.end_time - cut_time, 1)} s: {brokered.error[:70]}")
    late_count = sum(reset_times.get(index, 99) > 5.5 for index in range(len(clients)))
    return late_count > 0, f"{late_count} of {len(clients)} published clients had no reset within 5 s; {len(clients) - len(reset_times)} had none after {OBSERVATION_SECONDS} s; reset times {list(reset_times.values())}"


run_test(test_published_reset)
