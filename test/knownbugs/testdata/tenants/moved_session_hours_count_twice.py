#!/usr/bin/env python3
"""Usage counts a moved session's hours once.

Ten sessions move to another gateway while their VM is paused for 30 s. With CONTROL=1 they move before the pause.
"""
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, log_step, run_scenario, wait_until

SESSION_COUNT, PAUSE_S = 10, 30


def run(cluster):
    cluster.run_simulator("up", "--detach", "--gateways", 2)
    cluster.run_simulator("vm", "create", "web")
    cluster.run_client("gateway", "drain", "gateway-1")
    start_time = time.monotonic()
    sessions = [cluster.open_session("web", 7) for _ in range(SESSION_COUNT)]
    cluster.run_client("gateway", "undrain", "gateway-1")
    drain_command = ["gateway", "drain", "gateway-0", "--transfer", "--wait"]
    if IS_CONTROL_RUN:
        cluster.run_client(*drain_command)
    migration = cluster.start_process("ovgate-sim", "vm", "migrate", "web", "--blackout", f"{PAUSE_S}s", stdout=subprocess.DEVNULL)
    time.sleep(1)
    cluster.run_client(*drain_command)
    migration.wait()
    if not all(session.check_echo() for session in sessions):
        raise RuntimeError("a session has ended")
    for session in sessions:
        session.process.stdin.close()
    wait_until(lambda: not cluster.list_resources("session"), 20, "the sessions end")
    max_duration_s = SESSION_COUNT * (time.monotonic() - start_time)
    time.sleep(3)
    usage = cluster.get_usage("demo")
    log_step(f"usage: {usage}")
    counted_s = usage["session_hours"] * 3600
    return counted_s > 1.05 * max_duration_s, f"usage has {counted_s:.0f} s for {usage['session_count']} sessions that lasted at most {max_duration_s:.0f} s together"


run_scenario(run)
