#!/usr/bin/env python3
"""A backup lacks an overlay and its running VM. After the restore, another tenant creates an overlay while the VM's host is cut off.

CONTROL=1 leaves the partition out.
"""
from cluster import IS_CONTROL_RUN, run_scenario, start_cluster, wait_until


def create_overlay(cluster, name, tenant):
    """Returns the VNI."""
    command = ("overlay", "create", name, "--tenant", tenant, "--cidr", "10.9.0.0/24")
    assert wait_until(lambda: cluster.run_client(*command, check=False).returncode == 0, 30), f"overlay {name} was not created"
    return next(overlay["vni"] for overlay in cluster.list_resources("overlay") if overlay["name"] == name)


def check_vni_after_restore():
    with start_cluster("--controls", "1", "--gateways", "2", "--hosts", "3") as cluster:
        cluster.run_client("tenant", "create", "other")
        backup_path = cluster.write_backup()
        used_vni = create_overlay(cluster, "first", "demo")
        cluster.run_simulator("vm", "create", "web", "--overlay", "first", "--host", "host-0")
        if not IS_CONTROL_RUN:
            cluster.run_simulator("fault", "partition", "host-0", "controls,gateways")
        cluster.restore_backup(backup_path)
        new_vni = create_overlay(cluster, "second", "other")
        return new_vni == used_vni, f"another tenant's overlay got VNI {new_vni}, and the running VM has VNI {used_vni}"


run_scenario(check_vni_after_restore)
