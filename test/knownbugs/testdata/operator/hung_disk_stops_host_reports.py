#!/usr/bin/env -S python3 -B
"""A host's disk hangs while it deletes a VM. Another VM that then migrates there must stay reachable when its former host stops.

strace blocks the host's syncs. CONTROL=1 deletes no VM.
"""
import subprocess
import time

from testbed import IS_CONTROL, log_step, run_script


def run_scenario(cluster):
    cluster.start("--controls", 1, "--gateways", 2, "--hosts", 3)
    cluster.run_sim("vm", "create", "web", "--host", "host-1")
    cluster.run_sim("vm", "create", "scratch", "--host", "host-0")
    cluster.processes.append(subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(cluster.get_node("host-0")["pid"]),
                                               "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=600s"]))
    time.sleep(1)
    if not IS_CONTROL:
        cluster.processes.append(subprocess.Popen([f"{cluster.binaries}/ovgate-sim", "vm", "delete", "scratch"], env=cluster.environment))
    time.sleep(2)
    cluster.run_sim("vm", "migrate", "web", "--to", "host-0")
    time.sleep(5)
    state = cluster.list_resources("vm", "--name", "web")[0]["state"]
    log_step("state:", state, "dial:", cluster.request_greeting("web"), "problems of status:", cluster.list_problems())
    log_step(cluster.run_client("host", "wait-reboot-safe", "host-1", "--timeout", "0s", check=False).stderr.strip())
    cluster.run_sim("node", "kill", "host-1")
    time.sleep(4)
    is_open, output = cluster.request_greeting("web", "--connect-timeout", "5s")
    if is_open:
        return False, f"the VM is {state}, and reachable"
    return True, f"the running VM is listed as {state}, and a dial gives: {output}"


run_script(run_scenario)
