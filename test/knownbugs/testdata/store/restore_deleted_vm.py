#!/usr/bin/env python3
"""A restore undoes a mistaken `vm delete` of a running VM. CONTROL=1 omits the deletion."""
import sys
import time
sys.dont_write_bytecode = True
from cluster import IS_CONTROL_RUN, log_step, run_scenario, start_cluster


def check_restored_vm():
    with start_cluster() as cluster:
        cluster.run_simulator("vm", "create", "web")
        assert cluster.request_greeting("web")[0], "no session before the backup"
        backup_path = cluster.write_backup()
        if not IS_CONTROL_RUN:
            log_step(cluster.run_client("vm", "delete", "web").stdout.strip())
        time.sleep(1)
        cluster.restore_backup(backup_path)
        log_step("restored:", [(vm["name"], vm["state"], vm["host"]) for vm in cluster.list_resources("vm")])
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            is_open, output = cluster.request_greeting("web")
            log_step(output)
            if is_open:
                return False, "the restored VM accepts sessions"
            time.sleep(5)
        # A new gateway process shows that the VM and its host work.
        cluster.run_simulator("node", "kill", "gateways")
        cluster.run_simulator("node", "start", "gateways")
        log_step("after a restart of every gateway:", cluster.request_greeting("web")[1])
        return True, f"for 30 s after the restore, the VM is listed as running and every session fails: {output[:60]}"


run_scenario(check_restored_vm)
