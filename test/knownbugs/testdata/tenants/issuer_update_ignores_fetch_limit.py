#!/usr/bin/env python3
"""A broker makes at most one attempt every 2 s to fetch a tenant's keys, and a suspended admin causes none.

The admin of a suspended tenant repeats `UpdateTenant` with the tenant's issuer for 4 s. With CONTROL=1 it repeats
`Login` with a signature that no key matches.
"""
import sys
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, IdentityProvider, log_step, run_scenario

DURATION_S = 4


def run(cluster):
    cluster.run_simulator("up", "--detach")
    provider = IdentityProvider(cluster.work_directory)
    cluster.run_client("tenant", "update", "demo", "--oidc-issuer", provider.issuer, "--oidc-client-id", "ovgate", "--oidc-group", "dev=member")
    _, admin_secret = cluster.create_token("--tenant", "demo", "--role", "admin", "--user", "carol")
    cluster.run_client("tenant", "update", "demo", "--suspend")
    invalid_token = provider.issue_token(sub="alice")[:-8] + "A" * 8
    previous_count, start_time = provider.key_fetch_count, time.monotonic()
    while time.monotonic() < start_time + DURATION_S:
        if IS_CONTROL_RUN:
            _, response = cluster.call_api("Login", "", {"tenant": "demo", "idToken": invalid_token}, service="LoginService")
        else:
            _, response = cluster.call_api("UpdateTenant", admin_secret, {"name": "demo", "identityProvider": {"issuer": provider.issuer}})
        time.sleep(0.005)
    elapsed_s, fetch_count = time.monotonic() - start_time, provider.key_fetch_count - previous_count
    log_step(f"last response: {response}")
    return fetch_count > elapsed_s / 2 + 2, f"one broker fetched a suspended tenant's keys {fetch_count} times in {elapsed_s:.1f} s"


run_scenario(run)
