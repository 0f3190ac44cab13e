#!/usr/bin/env python3
"""gateway-0 and most hosts win a partition. gateway-2 joins the losing side, all of whose observers then restart.

CONTROL=1 leaves the restart out.
"""
from simcluster import *

OBSERVERS = "control-0", "gateway-1", "gateway-2"


def test_verdicts(cluster):
    cluster.run_sim("up", "--detach", "--controls", 1)
    cluster.run_sim("vm", "create", "web", "--host", "host-0")
    cluster.run_sim("node", "stop", "gateway-2")
    time.sleep(3)
    cluster.run_sim("fault", "partition", "gateway-0,host-0,host-1", ",".join(OBSERVERS) + ",host-2")
    assert wait_until(lambda: cluster.has_issued_verdict(["gateway-0"], "gateway-1"), 30), "gateway-1 has no verdict"
    cluster.run_sim("node", "start", "gateway-2", "--timeout", "5s")
    if not IS_CONTROL:
        cluster.run_sim("node", "kill", *OBSERVERS)
        cluster.run_sim("node", "start", *OBSERVERS, "--timeout", "5s")
    if wait_until(lambda: cluster.has_issued_verdict(OBSERVERS, "gateway-0"), 15):
        return True, "each side has issued a verdict on the other"
    return False, "only one side has issued a verdict"


run_test(test_verdicts)
