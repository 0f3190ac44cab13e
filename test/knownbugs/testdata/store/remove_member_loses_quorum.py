#!/usr/bin/env python3
"""`node remove --force` of a member is refused unless a majority runs without it.

control-1 has a full disk, so its start waits for space and it does not vote. CONTROL=1 stops it instead.
"""
import os
import shutil
import subprocess
import sys
import time
sys.dont_write_bytecode = True
from cluster import IS_CONTROL_RUN, log_step, run_scenario, start_cluster

if os.environ.get("HAS_MOUNT_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, HAS_MOUNT_NAMESPACE="1"))


def check_removal_is_refused():
    with start_cluster("--gateways", "1", "--hosts", "1") as cluster:
        cluster.run_simulator("vm", "create", "web")
        cluster.run_simulator("node", "kill", "control-1")
        data_directory = cluster.get_flag("control-1", "data-dir")
        try:
            if not IS_CONTROL_RUN:
                saved_directory = shutil.copytree(data_directory, f"{cluster.work_directory}/saved")
                cluster.run("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", data_directory)
                shutil.copytree(saved_directory, data_directory, dirs_exist_ok=True)
                cluster.run("dd", "if=/dev/zero", f"of={data_directory}/filler", "bs=4k", check=False)
                cluster.start_control("control-1")
                time.sleep(3)
                assert not cluster.is_ready("control-1"), "control-1 is ready on a full disk"
            log_step("control-1:", cluster.fetch_monitoring_page("control-1", "/readyz"))
            assert cluster.request_greeting("web")[0], "no session before the removal"
            result = cluster.run_client("node", "remove", "control-2", "--force", check=False)
            log_step("node remove control-2 --force:", result.returncode, (result.stdout + result.stderr).strip())
            time.sleep(7)
            is_open, output = cluster.request_greeting("web")
            log_step("a new session:", output)
            if result.returncode == 0 or not is_open:
                return True, f"the removal was not refused with one other voting member (exit status {result.returncode}); new sessions work: {is_open}"
            return False, "the removal was refused"
        finally:
            subprocess.run(["umount", "--lazy", data_directory], capture_output=True)


run_scenario(check_removal_is_refused)
