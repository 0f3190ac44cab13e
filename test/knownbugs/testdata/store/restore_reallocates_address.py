#!/usr/bin/env python3
"""A VM's host is cut off during the restore of a backup that lacks the VM. New VMs then fill its overlay.

CONTROL=1 leaves the partition out.
"""
import time
from cluster import IS_CONTROL_RUN, run_scenario, start_cluster


def check_addresses():
    with start_cluster("--controls", "1", "--gateways", "1", "--hosts", "3") as cluster:
        cluster.run_client("overlay", "create", "small", "--tenant", "demo", "--cidr", "10.9.0.0/29")
        backup_path = cluster.write_backup()
        cluster.run_simulator("vm", "create", "lost", "--overlay", "small", "--host", "host-0")
        address = cluster.list_resources("vm")[0]["address"]
        if not IS_CONTROL_RUN:
            cluster.run_simulator("fault", "partition", "host-0", "controls,gateways")
        cluster.restore_backup(backup_path)
        time.sleep(5)  # The hosts report their VMs.
        for index in range(8):
            result = cluster.run_client("vm", "import", "-", "--tenant", "demo", input=f"provider_id,name,overlay\ni-{index},new-{index},small\n", check=False)
            if result.returncode != 0:
                assert "resource_exhausted" in result.stderr, result.stderr
        is_reused = any(vm["address"] == address for vm in cluster.list_resources("vm") if vm["name"].startswith("new-"))
        return is_reused, f"{'a' if is_reused else 'no'} new VM has the running VM's address {address}"


run_scenario(check_addresses)
