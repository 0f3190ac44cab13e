#!/usr/bin/env python3
"""A drain must hold for a gateway that runs on the losing side of a partition.

Two of five gateways and the VM's host are cut off from the other nodes, and clients reach all. The quarantine is
5 s instead of 15 min. CONTROL=1 cuts the same nodes off from the control nodes only.
"""
import sys
sys.dont_write_bytecode = True
import socket
from simcluster import *


def test_drain(cluster):
    cluster.run_sim("up", "--detach", "--publish", "--gateways", 5, "--control-flag=--ingress-quarantine=5s")
    cluster.run_sim("vm", "create", "web", "--host", "host-0")
    gateway = cluster.get_gateway("gateway-0")
    endpoint = (gateway["public_address"], cluster.publish_service("web", 79))
    session = open_sessions_on(cluster, "web", "gateway-0", 1, interval=0.2)[0]
    is_echoing = lambda: session.end_time is None and time.monotonic() - session.echo_time < 0.5
    cluster.run_sim("fault", "partition", "gateway-0,gateway-1,host-0", "controls" if IS_CONTROL else "controls,gateway-2,gateway-3,gateway-4,host-1,host-2")
    cluster.run_ovgate("gateway", "drain", "gateway-0")
    log_step("`gateway drain` has returned")
    time.sleep(1)
    problems = []
    try:
        if socket.create_connection(endpoint, 2).recv(100):
            problems.append("a published session started after the drain")
    except OSError as error:
        log_step(f"a new published session is refused: {error}")
    waiter = cluster.start_program("ovgate", "gateway", "drain", "gateway-0", "--wait")
    time.sleep(8)
    if waiter.poll() == 0 and is_echoing():
        problems.append("`drain --wait` returned 0 while a session still echoes")
    for name in ("gateway-2", "gateway-3"):
        cluster.run_sim("node", "start", name, "--process", 1)
    holders = [row["name"] for row in cluster.list_objects("gateway") if row["ingress_address"] == gateway["ingress_address"] and row["name"] != "gateway-0"]
    if holders and is_echoing():
        problems.append(f"{holders[0]} leased {gateway['ingress_address']} while that session still echoes from it")
    return bool(problems), "; ".join(problems) or "the drain holds"


run_test(test_drain)
