#!/usr/bin/env python3
"""After a restore, a running VM that the backup lacks can be registered again with its ID.

A tenant's admin first creates an overlay, and the operator a VM. CONTROL=1 omits both.
"""
import sys
import time
sys.dont_write_bytecode = True
from cluster import IS_CONTROL_RUN, run_scenario, start_cluster


def check_registration():
    with start_cluster("--controls", "1", "--gateways", "1", "--hosts", "1") as cluster:
        cluster.run_client("tenant", "create", "other")
        token = cluster.run_client("token", "create", "--tenant", "other", "--role", "admin").stdout.strip()
        backup_path = cluster.write_backup()
        cluster.run_client("overlay", "create", "later", "--tenant", "demo", "--cidr", "10.8.0.0/24")
        cluster.run_simulator("vm", "create", "web")
        cluster.run_simulator("vm", "create", "database", "--overlay", "later")
        vms = {vm["name"]: vm for vm in cluster.list_resources("vm")}
        cluster.restore_backup(backup_path)
        time.sleep(5)
        if not IS_CONTROL_RUN:
            cluster.run("env", f"OVGATE_TOKEN={token}", "ovgate", "overlay", "create", "private", "--tenant", "other", "--cidr", "10.8.0.0/24")
            cluster.run_simulator("vm", "create", "new")
        results = [cluster.run_client("overlay", "create", "later", "--tenant", "demo", "--cidr", "10.8.0.0/24", "--vni", str(vms["database"]["vni"]), check=False)]
        for vm in vms.values():
            results.append(cluster.run_client("vm", "import", "-", check=False, input="provider_id,id,name,tenant,overlay,address,host\n"
                                              "{name},{id},{name},{tenant},{overlay},{address},{host}\n".format(**vm)))
        failures = [result.stderr.strip() for result in results if result.returncode != 0]
        return bool(failures), "running VMs cannot be registered again: " + " | ".join(failures) if failures else "both VMs are registered again"


run_scenario(check_registration)
