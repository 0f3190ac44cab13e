#!/usr/bin/env python3
"""A VM's name may be in any case.

A token is limited to Build-1 before the VM build-1 exists, and an admin lists the sessions to Build-1.
With CONTROL=1 every name is in lower case.
"""
import sys

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, run_scenario


def run(cluster):
    name = "build-1" if IS_CONTROL_RUN else "Build-1"
    cluster.run_simulator("up", "--detach")
    _, secret = cluster.create_token("--tenant", "demo", "--user", "alice", "--vm", name)
    cluster.run_simulator("vm", "create", "build-1")
    cluster.open_session(name, 7)
    symptoms = []
    if not cluster.list_resources("session", "--vm", name):
        symptoms.append(f"`session list --vm {name}` omits the session of `connect {name}`")
    if (result := cluster.run_client("connect", name, 7, token=secret, stdin_text="x", check=False)).returncode != 0:
        symptoms.append(f"a token with --vm {name} gets: {result.stderr.split(';')[0]}")
    return bool(symptoms), "; ".join(symptoms) or "both commands find the VM"


run_scenario(run)
