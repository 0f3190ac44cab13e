#!/usr/bin/env python3
"""With the control plane down, a client is reset within 5 s if half of the gateway nodes and most hosts survive.

6 of 16 gateways freeze: gateway-0 and the five whose incarnation IDs are nearest to its own. CONTROL=1 takes five others.
"""
import sys
sys.dont_write_bytecode = True
from simcluster import *


def test_reset(cluster):
    cluster.run_sim("up", "--detach", "--gateways", 16, "--controls", 1)
    cluster.run_sim("vm", "create", "web")
    time.sleep(1)
    session = open_sessions_on(cluster, "web", "gateway-0", 3)[0]
    incarnations = {row["name"]: int(row["incarnation"], 16) for row in cluster.list_objects("gateway")}
    names = sorted(incarnations, key=lambda name: incarnations[name] ^ incarnations["gateway-0"])
    cluster.run_sim("node", "kill", "controls")
    time.sleep(2)
    cluster.run_sim("node", "freeze", "gateway-0", *(names[-5:] if IS_CONTROL else names[1:6]))
    loss_time = time.monotonic()
    has_verdict = lambda: any("issuing a verdict" in line and "gateway=gateway-0 " in line for name in names for line in cluster.read_log(name).splitlines())
    log_step(f"a survivor has issued the verdict: {wait_until(has_verdict, 10)}, after {time.monotonic() - loss_time:.1f} s")
    if not wait_until(lambda: session.end_time, 30):
        return True, "the client was not reset 30 s after the verdict, although it reaches ten gateways that have it"
    return session.end_time - loss_time > 5, f"the client was reset after {session.end_time - loss_time:.1f} s"


run_test(test_reset)
