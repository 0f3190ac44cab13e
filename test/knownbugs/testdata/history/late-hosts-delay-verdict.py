#!/usr/bin/env python3
"""One of two gateways is killed. Its verdict needs the hosts, whose answers take 4 s.

CONTROL=1 leaves the delay out.
"""
from simcluster import *


def test_verdict(cluster):
    cluster.run_sim("up", "--detach", "--controls", 1, "--gateways", 2)
    cluster.run_sim("vm", "create", "web")
    if not IS_CONTROL:
        cluster.run_sim("fault", "network", "--delay", "2s")
    cluster.run_sim("node", "kill", "gateway-0")
    has_verdict = wait_until(lambda: cluster.get_gateway("gateway-0")["state"] == "dead", 5)
    return not has_verdict, f"gateway-0 has {'a' if has_verdict else 'no'} verdict 5 s after its death"


run_test(test_verdict)
