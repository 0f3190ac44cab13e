#!/usr/bin/env python3
"""A control node logs that it keeps its current credentials, but its store uses the invalid files, so a rolling restart of the others never ends.

The trigger is an interrupted copy of renewed credentials: a new node.pem beside the old key. CONTROL=1 copies both files.
"""
import sys
sys.dont_write_bytecode = True
from testbed import *


def run_scenario(cluster):
    cluster.run_sim("up", "--detach", "--gateways", 1, "--hosts", 1)
    cluster.run_sim("vm", "create", "web")
    node = cluster.get_node("control-0")
    admin_directory = shutil.copytree(cluster.credentials, f"{cluster.work_directory}/cluster")
    cluster.run_client("node", "enroll", "--dir", admin_directory, "--controls", "control-0")
    for name in ["node.pem"] + (["node-key.pem"] if IS_CONTROL else []):
        shutil.copy(f"{admin_directory}/nodes/control-0/{name}", f"{cluster.credentials}/nodes/control-0/{name}")
    wait_until(lambda: cluster.count_log_lines(node, "credentials reloaded" if IS_CONTROL else "keeping the current credentials"), 15, "the reload")
    for name in ("control-1", "control-2"):  # A rolling restart, as in an upgrade.
        cluster.run_sim("node", "stop", name)
        wait_until(lambda: not cluster.get_node(name)["pid"], 30, f"the exit of {name}")
        warning = cluster.run_sim("node", "start", name, "--timeout", "30s").stderr.strip()
        if not cluster.is_ready(cluster.get_node(name)):
            dial = cluster.run_client("connect", "web", 7, input="echo\n", check=False)
            print(warning)
            return True, f"{name} is not ready 30 s after its restart; a new session gave {dial.stdout!r} {dial.stderr.strip()}"
        log_step(f"{name} has restarted and is ready")
    return False, "the rolling restart is complete"


run_script(run_scenario)
