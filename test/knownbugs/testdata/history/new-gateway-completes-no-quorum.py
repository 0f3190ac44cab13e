#!/usr/bin/env python3
"""gateway-0 and most hosts freeze together while gateway-2 is stopped. gateway-2 then starts.

CONTROL=1 starts it before the freeze.
"""
from simcluster import *


def test_verdict(cluster):
    cluster.run_sim("up", "--detach", "--controls", 1)
    cluster.run_sim("vm", "create", "web", "--host", "host-2")
    cluster.run_sim("node", "stop", "gateway-2")
    time.sleep(3)
    if IS_CONTROL:
        cluster.run_sim("node", "start", "gateway-2")
        time.sleep(3)
    cluster.run_sim("node", "freeze", "gateway-0", "host-0", "host-1")
    time.sleep(2)
    cluster.run_sim("node", "start", "gateway-2", "--timeout", "5s")
    if wait_until(lambda: cluster.get_gateway("gateway-0")["state"] == "dead", 10):
        return False, "gateway-0 has a verdict"
    return True, "gateway-0 has no verdict 10 s after the start of gateway-2"


run_test(test_verdict)
