#!/usr/bin/env python3
"""After the documented change of members by backup and restore, lost gateways get a verdict.

The store goes from three members to one. Then both gateways freeze. CONTROL=1 restores a cluster that always had one member.
"""
import subprocess
import sys
import time
sys.dont_write_bytecode = True
from cluster import IS_CONTROL_RUN, log_step, run_scenario, start_cluster, wait_until


def check_verdict():
    with start_cluster("--controls", "1" if IS_CONTROL_RUN else "3", "--gateways", "2") as cluster:
        cluster.run_simulator("vm", "create", "web")
        backup_path = cluster.write_backup()
        cluster.run_simulator("node", "kill", "controls")
        cluster.remove_control_data()
        members_flag = "--members=" + cluster.get_flag("control-0", "members").split(",")[0]
        flags = [flag for flag in cluster.list_flags("control-0") if not flag.startswith("--members=")] + [members_flag]
        cluster.run("ovgated", "restore", backup_path, *flags)
        cluster.flags["control-0"] = flags
        cluster.start_control("control-0")
        assert wait_until(lambda: cluster.is_ready("control-0"), 20), "the restored member is not ready"
        time.sleep(8)
        log_step(cluster.run_client("status", check=False).stdout.split("\n\n")[0])
        client = cluster.start_process("ovgate", "connect", "web", "79", stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        assert client.stdout.readline().startswith("web"), "no session after the restore"
        cluster.run_simulator("node", "freeze", "gateways")
        freeze_time = time.monotonic()
        has_exited = wait_until(lambda: client.poll() is not None, 30)
        elapsed_s = time.monotonic() - freeze_time
        if not has_exited:
            return True, "30 s after the loss of its gateway the session is not reset, although every member and every host runs"
        return elapsed_s > 5.5, f"the session was reset after {elapsed_s:.1f} s: {client.stderr.read().strip()[:50]}"


run_scenario(check_verdict)
