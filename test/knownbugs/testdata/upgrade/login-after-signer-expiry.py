#!/usr/bin/env python3
"""After a CA replacement, `ovgate login` fails for every earlier token once the replaced control certificates reach their expiry date.

The control nodes start with certificates that are 2 years minus 50 s old. CONTROL=1 leaves them new. Needs python3-cryptography.
"""
import sys
sys.dont_write_bytecode = True
from testbed import *

REMAINING_S = 50


def run_scenario(cluster):
    cluster.run_sim("up", "--detach", "--gateways", 1, "--hosts", 1)
    controls = ["control-0", "control-1", "control-2"]
    expiry_time = time.monotonic() + REMAINING_S
    if not IS_CONTROL:
        for name in controls:
            age_certificate(cluster, name, REMAINING_S)
        wait_until(lambda: all(cluster.count_log_lines(cluster.get_node(name), "credentials reloaded") for name in controls), 15, "the reload")
    tokens = {"alice": cluster.run_client("token", "create", "--tenant", "demo", "--user", "alice").stdout, "operator": cluster.read_operator_token()}
    cluster.run_ca_step("add")
    time.sleep(2)
    cluster.log_in_admin()
    cluster.run_ca_step("activate")
    cluster.run_ca_step("retire")
    time.sleep(2)
    for user, token in tokens.items():
        cluster.log_in(f"{cluster.work_directory}/{user}.yaml", token)
    if time.monotonic() > expiry_time - 2:
        raise SetupError("the CA replacement ended after the expiry")
    log_step("both tokens log in after the replacement; no node uses an old certificate")
    time.sleep(expiry_time + 3 - time.monotonic())
    errors = {user: cluster.log_in(f"{cluster.work_directory}/{user}.yaml", token, check=False) for user, token in tokens.items()}
    errors = {user: result.stderr.strip() for user, result in errors.items() if result.returncode != 0}
    cluster.run_client("--config", f"{cluster.work_directory}/alice.yaml", "vm", "list")
    if errors:
        return True, f"{len(errors)} of 2 valid tokens cannot log in: {next(iter(errors.values()))}"
    return False, "both tokens still log in"


run_script(run_scenario)
