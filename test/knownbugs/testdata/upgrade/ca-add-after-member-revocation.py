#!/usr/bin/env python3
"""After the revocation of a running control node, the first step of the CA replacement stops the whole control plane for good.

CONTROL=1 stops the revoked node before that step.
"""
import sys
sys.dont_write_bytecode = True
from testbed import *


def run_scenario(cluster):
    cluster.run_sim("up", "--detach", "--gateways", 2, "--hosts", 2)
    cluster.run_sim("vm", "create", "web")
    # The admin machine has its own directory, so that the revoked node gets no new file.
    admin_directory = shutil.copytree(cluster.credentials, f"{cluster.work_directory}/cluster")
    cluster.run_client("node", "remove", "control-2", "--force")
    shutil.rmtree(f"{admin_directory}/nodes/control-2")
    if IS_CONTROL:
        cluster.run_sim("node", "kill", "control-2")
    time.sleep(8)
    controls = [cluster.get_node(name) for name in ("control-0", "control-1")]
    wait_until(lambda: all(map(cluster.is_ready, controls)), 20, "two ready control nodes")
    cluster.run_client("connect", "web", 7, input="echo\n")
    log_step("control-2 is revoked; the other two are ready, and a new session works")

    cluster.run_program("ovgated", "ca", "add", "--dir", admin_directory)
    for name in os.listdir(f"{admin_directory}/nodes"):
        target = f"{cluster.credentials}/nodes/{name}/ca.pem"
        os.rename(shutil.copy(f"{admin_directory}/nodes/{name}/ca.pem", target + ".new"), target)
    log_step("ca add: credentials copied")
    time.sleep(float(os.environ.get("WAIT_S", 30)))
    dial = cluster.run_client("connect", "web", 7, input="echo\n", check=False)
    ready_count = sum(map(cluster.is_ready, controls))
    with open(controls[0]["log_file"]) as log:
        print(*[line for line in log if "store" in line and ("not ready" in line or "CA file" in line)][-2:], sep="", end="")
    return dial.stdout != "echo\n", f"{ready_count} of 2 control nodes are ready; a new session gave {dial.stdout!r} {dial.stderr.strip()}"


run_script(run_scenario)
