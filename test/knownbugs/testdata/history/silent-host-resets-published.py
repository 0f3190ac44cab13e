#!/usr/bin/env python3
"""The host of a published session is frozen for 7 s just as the other gateway and the other hosts fail.

CONTROL=1 keeps those nodes running.
"""
import select
from simcluster import *


def test_session(cluster):
    cluster.run_sim("up", "--detach", "--publish", "--controls", 1, "--gateways", 2)
    cluster.run_sim("vm", "create", "web", "--host", "host-0")
    connection = open_published_session(cluster.publish_service("web", "gateway-0"))
    if not IS_CONTROL:
        cluster.run_sim("node", "kill", "host-1", "host-2", "gateway-1")
    cluster.run_sim("node", "freeze", "host-0")
    select.select([connection], [], [], 7)
    cluster.run_sim("node", "unfreeze", "host-0")
    result = request_echo(connection)
    return result != "echo", f"the session's result after its host's freeze is {result}"


run_test(test_session)
