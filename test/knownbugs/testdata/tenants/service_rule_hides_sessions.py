#!/usr/bin/env python3
"""An admin with rules lists the sessions that its rules allow.

The admin's rule names a service, and a token that it has created has a session to that service.
With CONTROL=1 the rule and the session name the backend.
"""
import sys

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, run_scenario


def run(cluster):
    cluster.run_simulator("up", "--detach")
    cluster.run_simulator("vm", "create", "web-1")
    cluster.run_client("service", "create", "api", "--overlay", "default", "--port", 7, "--backend", "web-1")
    target = "web-1" if IS_CONTROL_RUN else "service/api"
    _, lead_secret = cluster.create_token("--tenant", "demo", "--role", "admin", "--user", "lead", "--allow", f"{target}:7")
    _, member_secret = cluster.create_token("--user", "alice", "--allow", f"{target}:7", token=lead_secret)
    cluster.open_session(target, 7, token=member_secret)
    listed_count = len(cluster.list_resources("session", token=lead_secret))
    return listed_count != 1, f"the admin with the rule {target}:7 lists {listed_count} of {len(cluster.list_resources('session'))} sessions to {target}"


run_scenario(run)
