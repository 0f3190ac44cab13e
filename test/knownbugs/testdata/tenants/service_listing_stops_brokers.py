#!/usr/bin/env python3
"""One tenant's listing must not stop another tenant's connections.

Within the documented limits, tenant acme has SERVICE_COUNT services with 1,024 backends each, and a member with 64 rules.
That member lists the services twice in a row at each of CONTROL_COUNT control nodes, which takes one core for each node.
Meanwhile another VM migrates 2 to 3 times a second, and demo's user keeps dialing. With CONTROL=1 the member has no rules.
"""
import os
import socket
import sys
import threading
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, log_step, run_scenario

SERVICE_COUNT, BACKEND_COUNT, RULE_COUNT = int(os.environ.get("SERVICE_COUNT", 1200)), 1024, 64
CONTROL_NAMES = ["control-0", "control-1", "control-2"][:int(os.environ.get("CONTROL_COUNT", 1))]


def run(cluster):
    cluster.run_simulator("up", "--detach", "--publish", "--controls", len(CONTROL_NAMES))
    cluster.run_simulator("vm", "create", "web")
    cluster.run_simulator("vm", "create", "db")
    public_endpoint = cluster.publish_service("web", 7, "web")[0]
    _, other_secret = cluster.create_token("--tenant", "demo", "--user", "bob")
    cluster.run_client("tenant", "create", "acme")
    cluster.run_client("overlay", "create", "prod", "--tenant", "acme", "--cidr", "10.0.0.0/16")
    vm_names = [f"w{index}" for index in range(BACKEND_COUNT)]
    cluster.run_client("vm", "import", "-", "--tenant", "acme", stdin_text="provider_id,name,overlay\n" + "".join(f"{name},{name},prod\n" for name in vm_names))
    _, admin_secret = cluster.create_token("--tenant", "acme", "--role", "admin", "--user", "carol")
    for index in range(SERVICE_COUNT):
        service = {"name": f"s{index}", "overlay": "prod", "port": 80, "backends": vm_names}
        status, response = cluster.call_api("CreateService", admin_secret, {"service": service}, CONTROL_NAMES[index % len(CONTROL_NAMES)])
        if status != 200:
            raise RuntimeError(f"CreateService {index}: {response}")
        time.sleep(0.008)
    rule_flags = [] if IS_CONTROL_RUN else [f"--allow=Team{index}-*:22" for index in range(RULE_COUNT)]
    _, member_secret = cluster.create_token("--user", "alice", *rule_flags, token=admin_secret)
    log_step("the services exist")

    def list_services(node_name):
        for _ in range(2):
            start_time = time.monotonic()
            try:
                outcome = cluster.call_api("ListServices", member_secret, {"pageSize": 1}, node_name)[0]
            except (OSError, ValueError) as error:
                outcome = repr(error)
            log_step(f"ListServices at {node_name}: {outcome} after {time.monotonic() - start_time:.1f} s")

    public_results, is_finished = [], threading.Event()

    def probe_public_port():
        while not is_finished.wait(0.2):
            try:
                with socket.create_connection(public_endpoint, timeout=2) as connection:
                    connection.sendall(b"x")
                    public_results.append(connection.recv(1) == b"x")
            except OSError:
                public_results.append(False)

    def migrate_vm():
        while not is_finished.wait(0.3):
            cluster.run_simulator("vm", "migrate", "db", check=False)

    for task in (probe_public_port, migrate_vm):
        threading.Thread(target=task, daemon=True).start()
    listings = [threading.Thread(target=list_services, args=(name,)) for name in CONTROL_NAMES]
    for listing in listings:
        listing.start()
    end_time, max_delay_s, errors = time.monotonic() + 8, 0, []
    while time.monotonic() < end_time or any(listing.is_alive() for listing in listings):
        start_time = time.monotonic()
        result = cluster.run_client("connect", "web", 7, token=other_secret, stdin_text="x", check=False)
        max_delay_s = max(max_delay_s, time.monotonic() - start_time)
        if result.returncode != 0:
            errors.append(result.stderr.strip())
        time.sleep(0.2)
    is_finished.set()
    if errors:
        log_step(errors[0])
    return bool(errors) or max_delay_s > 2 or not all(public_results), (
        f"during one member's listings, another tenant's slowest dial took {max_delay_s:.1f} s, {len(errors)} dials failed, "
        f"and its published service refused {public_results.count(False)} of {len(public_results)} connections")


run_scenario(run)
