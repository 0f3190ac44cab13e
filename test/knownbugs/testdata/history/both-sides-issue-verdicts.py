#!/usr/bin/env python3
"""Only one side of a partition issues verdicts.

gateway-2 is stopped for maintenance. gateway-0 and two of three hosts are cut off from the rest, and win. gateway-2
then starts again on the losing side. gateway-0's sessions must continue. CONTROL=1 does not start gateway-2.
"""
import sys
sys.dont_write_bytecode = True
from simcluster import *


def list_verdicts(cluster, nodes):
    return sorted({line.split("gateway=")[1].split()[0] for node in nodes for line in cluster.read_log(node).splitlines() if "issuing a verdict" in line})


def test_one_side_wins(cluster):
    cluster.run_sim("up", "--detach")
    cluster.run_sim("vm", "create", "web", "--host", "host-0")
    cluster.run_sim("node", "stop", "gateway-2")
    time.sleep(1)
    sessions = {name: open_sessions_on(cluster, "web", name, 3, interval=0.2) for name in ("gateway-0", "gateway-1")}
    cluster.run_sim("fault", "partition", "gateway-0,host-0,host-1", "controls,gateway-1,gateway-2,host-2")
    time.sleep(7)
    if not IS_CONTROL:
        cluster.run_sim("node", "start", "gateway-2")
    time.sleep(7)
    cluster.run_sim("fault", "heal")
    time.sleep(4)
    log_step(f"verdicts of the hosts' side: {list_verdicts(cluster, ['gateway-0'])}")
    log_step(f"verdicts of the other side: {list_verdicts(cluster, ['gateway-1', 'gateway-2', 'control-0', 'control-1', 'control-2'])}")
    lost_counts = {name: sum(session.end_time is not None for session in group) for name, group in sessions.items()}
    return all(lost_counts.values()), f"reset sessions of 3 on each side: {lost_counts}"


run_test(test_one_side_wins)
