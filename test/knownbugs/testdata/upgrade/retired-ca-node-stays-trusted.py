#!/usr/bin/env python3
"""After `ca retire`, a running host and a running gateway that have only certificates of the first CA are still trusted.

host-2 and gateway-1 get the CA file of the first step and nothing afterwards. CONTROL=1 first revokes them by name,
which shows that the checks pass for nodes that are refused.
"""
import sys
sys.dont_write_bytecode = True
from testbed import *

OUTDATED_NODES = ("host-2", "gateway-1")


def run_scenario(cluster):
    cluster.run_sim("up", "--detach", "--gateways", 2)
    admin_directory = shutil.copytree(cluster.credentials, f"{cluster.work_directory}/cluster")
    cluster.run_sim("vm", "create", "web", "--host", "host-0")
    cluster.run_sim("vm", "create", "db", "--host", "host-2")
    cluster.run_client("gateway", "drain", "gateway-0")
    session = EchoSession(cluster, "web").wait_for_open()
    cluster.run_client("gateway", "undrain", "gateway-0")

    if IS_CONTROL:
        for name in OUTDATED_NODES:
            cluster.run_client("node", "remove", name, "--force")
    run_partial_ca_step(cluster, admin_directory, "add")
    cluster.log_in_admin()
    run_partial_ca_step(cluster, admin_directory, "activate", OUTDATED_NODES)
    run_partial_ca_step(cluster, admin_directory, "retire", OUTDATED_NODES)
    time.sleep(20)

    # This process of host-1 has never trusted the first CA, and has no state file.
    cluster.run_sim("node", "kill", "host-1")
    shutil.rmtree(cluster.get_node("host-1")["data_dir"])
    cluster.run_sim("node", "start", "host-1")
    cluster.run_sim("vm", "migrate", "web", "--to", "host-1")
    is_gateway_trusted = session.check_echo(5)
    is_host_trusted = cluster.run_client("connect", "db", 7, input="echo\n", check=False).stdout == "echo\n"
    print(cluster.run_client("status", check=False).stdout, cluster.run_client("host", "list").stdout, sep="", end="")
    return is_gateway_trusted or is_host_trusted, (f"20 s after the retirement, a new host process delivers the packets of gateway-1: {is_gateway_trusted}; "
                                                   f"a new session reaches the VM on host-2: {is_host_trusted}; expected neither")


run_script(run_scenario)
