#!/usr/bin/env python3
"""session_hours is the sum of the sessions' durations.

A VM is deleted while the client of its session is offline, and the client returns 50 s later.
With CONTROL=1 the client stays online.
"""
import re
import sys
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, log_step, run_scenario, wait_until


def run(cluster):
    cluster.run_simulator("up", "--detach", "--gateways", 1)
    cluster.run_simulator("vm", "create", "web")
    session = cluster.open_session("web", 7)
    if not IS_CONTROL_RUN:
        cluster.run_simulator("fault", "partition", "gateways", "clients")
    time.sleep(6)
    cluster.run_simulator("vm", "delete", "web")
    time.sleep(50)
    cluster.run_simulator("fault", "heal")
    wait_until(lambda: session.process.poll() is not None, 30, "the client exits")
    log_step(f"client: {session.read_error()}")
    record = wait_until(lambda: re.search(r"event=session_close .* duration_ms=(\d+)", cluster.read_log("gateway-0")), 70, "the close record")
    duration_s, counted_s = int(record[1]) / 1000, cluster.get_usage("demo")["session_hours"] * 3600
    return counted_s > duration_s + 6, f"usage has {counted_s:.0f} s for a session whose close record has {duration_s:.0f} s"


run_scenario(run)
