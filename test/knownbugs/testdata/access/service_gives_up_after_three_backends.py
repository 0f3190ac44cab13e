#!/usr/bin/env python3
"""A session stops after its third silent backend, although it should try up to 8.

A service has six backends. Five drop SYNs with a firewall rule, and one answers. CONTROL=1 makes the five refuse instead.
"""
import concurrent.futures
import socket
import sys
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, check_echo, log_step, query_dns, run_scenario

ATTEMPT_COUNT = 20


def run(cluster):
    cluster.run_simulator("up", "--detach", "--publish")
    cluster.run_simulator("vm", "create", "healthy")
    silent_names = [f"silent-{index}" for index in range(5)]
    for name in silent_names:
        cluster.run_simulator("vm", "create", name, "--kind", "linux")
        if not IS_CONTROL_RUN:
            cluster.run_simulator("vm", "exec", name, "--", "nft", "table ip filter { chain input { type filter hook input priority 0; tcp dport 7 drop; }; }")
    dns_name, public_port = cluster.publish_service("echo", 7, ["healthy", *silent_names], "--health-interval", "0")
    address = query_dns(cluster.list_nodes("control")[0]["address"], dns_name)[1][0]

    def attempt_published(_):
        try:
            with socket.create_connection((address, public_port), timeout=30) as connection:
                check_echo(connection)
        except OSError as error:
            return type(error).__name__

    def attempt_brokered(_):
        result = cluster.run_client("connect", "service/echo", 7, "--connect-timeout", "30s", stdin_text="text", check=False)
        return result.stderr.strip() if result.stdout != "text" else None

    failure_counts = {}
    with concurrent.futures.ThreadPoolExecutor(ATTEMPT_COUNT) as executor:
        for path, attempt in {"published": attempt_published, "brokered": attempt_brokered}.items():
            start_time = time.monotonic()
            failures = [failure for failure in executor.map(attempt, range(ATTEMPT_COUNT)) if failure]
            failure_counts[path] = len(failures)
            log_step(f"{path}: {len(failures)} of {ATTEMPT_COUNT} failed within {time.monotonic() - start_time:.1f} s {failures[:1]}")
    return failure_counts["published"] > 0, f"failed sessions of {ATTEMPT_COUNT}, with one working backend among six: {failure_counts}"


run_scenario(run)
