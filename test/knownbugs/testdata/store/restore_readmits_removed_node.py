#!/usr/bin/env python3
"""A gateway is removed after a backup. The store is restored on a new control machine while every other node is down.

CONTROL=1 restores on the old control machine, which has saved the removal.
"""
import os
import shutil
from cluster import IS_CONTROL_RUN, run_scenario, start_cluster, wait_until


def check_removal_after_restore():
    with start_cluster("--controls", "1", "--gateways", "3", "--hosts", "1") as cluster:
        credentials = f"{cluster.directory}/credentials/nodes/control-0"
        saved_credentials = shutil.copytree(credentials, f"{cluster.work_directory}/saved-credentials")
        backup_path = cluster.write_backup()
        cluster.run_simulator("node", "kill", "gateway-2")
        cluster.run_client("node", "remove", "gateway-2", "--force")
        assert wait_until(lambda: os.path.exists(f"{credentials}/revocations.json"), 30), "control-0 did not save the removal"
        cluster.run_simulator("node", "kill", "controls", "gateway-0", "gateway-1", "hosts")
        if not IS_CONTROL_RUN:
            shutil.rmtree(credentials)
            shutil.copytree(saved_credentials, credentials)
        cluster.remove_control_data()
        cluster.run("ovgated", "restore", backup_path, *cluster.list_flags("control-0"))
        cluster.run_simulator("node", "start", "controls")

        def list_addresses():
            return {gateway["ingress_address"] for gateway in cluster.list_resources("gateway") if gateway["name"] == "gateway-2"}

        restored_addresses = list_addresses()
        cluster.run_simulator("node", "start", "gateway-2", "--timeout", "1s", check=False)
        if wait_until(lambda: list_addresses() - restored_addresses, 20):
            return True, "the removed gateway-2 registered with its old certificate"
        return False, "the removed gateway-2 is refused"


run_scenario(check_removal_after_restore)
