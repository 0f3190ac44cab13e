#!/usr/bin/env -S python3 -B
"""A gateway's disk hangs, and the gateway serves. After a freeze and its verdict, it must rejoin, or else fail /readyz.

strace blocks the gateway's syncs. CONTROL=1 only traces them.
"""
import os
import signal
import time

from testbed import IS_CONTROL, poll_until, run_script, wait_until


def run_scenario(cluster):
    cluster.start("--controls", 1, "--gateways", 2, "--hosts", 1)
    cluster.stop_nodes("gateway-0")
    injection = [] if IS_CONTROL else ["-e", "inject=fsync,fdatasync:delay_enter=600s"]
    tracer = cluster.start_daemon("gateway", "gateway-0", prefix=["strace", "-f", "--seccomp-bpf", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", *injection])

    def list_states():
        return [gateway["state"] for gateway in cluster.list_resources("gateway") if gateway["name"] == "gateway-0"]

    wait_until(lambda: cluster.is_ready("gateway-0") and list_states() == ["ready"], 20, "the readiness of gateway-0")
    with open(f"/proc/{tracer.pid}/task/{tracer.pid}/children") as file:
        pid = int(file.read())
    try:
        time.sleep(2)
        os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: list_states() == ["dead"], 15, "the verdict")
        os.kill(pid, signal.SIGCONT)
        wait_until(lambda: "incarnation ended" in cluster.read_log("gateway-0").rsplit("gateway starting", 1)[1], 10, "the end of the incarnation")
        if poll_until(lambda: list_states() == ["ready"], 20):
            return False, "the gateway has rejoined"
        return True, f"the gateway is {list_states()} 20 s after it woke, and its /readyz answers {cluster.fetch_readiness('gateway-0')}"
    finally:
        os.kill(pid, signal.SIGKILL)


run_script(run_scenario)
