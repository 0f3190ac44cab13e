#!/usr/bin/env python3
"""After a CA replacement, a restored store never takes back the location of a VM that has moved since the backup.

CONTROL=1 leaves out the CA replacement. CHECK=login judges `ovgate login` after the restore instead.
"""
import sys
sys.dont_write_bytecode = True
from testbed import *


def run_scenario(cluster):
    cluster.run_sim("up", "--detach", "--gateways", 2)
    cluster.run_sim("vm", "create", "web", "--host", "host-0")
    backup_path = f"{cluster.work_directory}/ovgate.backup"
    cluster.run_client("backup", backup_path)
    cluster.run_sim("vm", "migrate", "web", "--to", "host-1")
    # The reboot of the evacuated host ends its forwarding, as the next minute would.
    cluster.run_client("host", "wait-reboot-safe", "host-0", "--timeout", "20s")
    cluster.run_sim("node", "kill", "host-0")
    cluster.run_sim("node", "start", "host-0")
    if not IS_CONTROL:
        cluster.run_ca_step("add")
        time.sleep(2)
        cluster.log_in_admin()
        cluster.run_ca_step("activate")
        cluster.run_ca_step("retire")
    time.sleep(5)
    restore_backup(cluster, backup_path)
    log_step("restored")
    time.sleep(20)
    if os.environ.get("CHECK") == "login":
        login = cluster.log_in(f"{cluster.work_directory}/operator.yaml", cluster.read_operator_token(), check=False)
        return login.returncode != 0, f"login with a token of the backup: exit status {login.returncode} {login.stderr.strip()}"
    for name in ("gateway-0", "gateway-1"):  # An upgrade in place.
        cluster.run_sim("node", "start", name, "--process", 1)
        os.kill(cluster.get_node(name)["pid"], signal.SIGTERM)
    time.sleep(3)
    recorded_host = cluster.list_resources("vm")[0]["host"]
    dial = cluster.run_client("connect", "web", 7, input="echo\n", check=False)
    return (recorded_host != "host-1" or dial.stdout != "echo\n",
            f"the directory has the VM on {recorded_host}, expected host-1; a new session gave {dial.stdout!r} {dial.stderr.strip()}")


run_script(run_scenario)
