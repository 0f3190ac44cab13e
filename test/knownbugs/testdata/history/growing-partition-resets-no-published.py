#!/usr/bin/env python3
"""Two hosts are cut off, one of which has a published session. The control node joins them 8 s later, and issues verdicts on both gateways.

CONTROL=1 cuts off all three together.
"""
import select
from simcluster import *


def test_session(cluster):
    cluster.run_sim("up", "--detach", "--publish", "--controls", 1, "--gateways", 2)
    cluster.run_sim("vm", "create", "web", "--host", "host-0")
    connection = open_published_session(cluster.publish_service("web", "gateway-0"))
    if not IS_CONTROL:
        cluster.run_sim("fault", "partition", "gateways,host-2", "host-0,host-1")
        time.sleep(8)
    cluster.run_sim("fault", "partition", "gateways,host-2", "controls,host-0,host-1")
    is_reset = bool(select.select([connection], [], [], 8)[0])
    return not is_reset, f"the client has {'a' if is_reset else 'no'} reset 8 s after its gateway lost the partition"


run_test(test_session)
