#!/usr/bin/env python3
"""The audit record of each ticket request names its user.

The request is refused because its token, which the store still has, has expired. With CONTROL=1 it is refused for its port.
"""
import sys
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, run_scenario, wait_until


def run(cluster):
    cluster.run_simulator("up", "--detach", "--controls", 1)
    cluster.run_simulator("vm", "create", "web")
    _, secret = cluster.create_token("--tenant", "demo", "--user", "alice", *(["--allow", "web:22"] if IS_CONTROL_RUN else ["--ttl", "1s"]))
    time.sleep(1.5)
    cluster.run_client("connect", "web", 5432, token=secret, check=False)
    record = wait_until(lambda: [line for line in cluster.read_log("control-0").splitlines() if "event=ticket_request" in line and "port=5432" in line], 5, "the record")[0]
    return "user=alice" not in record, "the record is " + record[record.index("event="):]


run_scenario(run)
