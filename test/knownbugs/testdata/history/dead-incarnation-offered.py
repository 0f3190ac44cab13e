#!/usr/bin/env python3
"""No new session may go to an incarnation that already has a verdict.

gateway-0 and two of three hosts are cut off from the rest, and declare gateway-1 dead. New sessions to a VM on the
third host start 10 s later. Each must be refused or stay open. CONTROL=1 cuts off one host instead of two.
"""
import sys
sys.dont_write_bytecode = True
from simcluster import *


def test_new_sessions(cluster):
    cluster.run_sim("up", "--detach", "--gateways", 2)
    cluster.run_sim("vm", "create", "web", "--host", "host-2")
    if IS_CONTROL:
        cluster.run_sim("fault", "partition", "gateway-0,host-0", "controls,gateway-1,host-1,host-2")
    else:
        cluster.run_sim("fault", "partition", "gateway-0,host-0,host-1", "controls,gateway-1,host-2")
    time.sleep(10)
    sessions = []
    for _ in range(10):
        sessions.append(Session(cluster, "web"))
        time.sleep(2)
    time.sleep(5)
    log_step(f"gateway states: {[(row['name'], row['state']) for row in cluster.list_objects('gateway')]}")
    lost = [session for session in sessions if session.ingress_address and session.end_time]
    for session in lost[-2:]:
        log_step(f"opened, and ended {session.end_time - session.open_time:.1f} s later: {session.error[:90]}")
    return bool(lost), f"{len(lost)} of {len(sessions)} sessions that were opened 10 to 30 s into the partition were reset without a further fault"


run_test(test_new_sessions)
