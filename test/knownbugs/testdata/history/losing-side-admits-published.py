#!/usr/bin/env python3
"""Two of four gateways and most hosts are cut off, and issue a verdict on gateway-1. A published client then connects to gateway-1.

CONTROL=1 cuts off only the hosts, so that there is no verdict.
"""
from simcluster import *


def test_admission(cluster):
    cluster.run_sim("up", "--detach", "--publish", "--controls", 1, "--gateways", 4)
    cluster.run_sim("vm", "create", "web", "--host", "host-2")
    endpoint = cluster.publish_service("web", "gateway-1")
    cluster.run_sim("fault", "partition", "host-0,host-1" + ("" if IS_CONTROL else ",gateway-0,gateway-2"), "controls,gateway-1,gateway-3,host-2")
    assert IS_CONTROL or wait_until(lambda: cluster.has_issued_verdict(["gateway-0", "gateway-2"], "gateway-1"), 30), "gateway-1 has no verdict"
    time.sleep(5)
    try:
        connection = open_published_session(endpoint)
    except OSError as error:
        return False, f"the client was not admitted: {error}"
    cluster.run_sim("fault", "heal")
    time.sleep(5)
    result = request_echo(connection)
    return result != "echo", f"the client was admitted, and its result after the partition is {result}"


run_test(test_admission)
