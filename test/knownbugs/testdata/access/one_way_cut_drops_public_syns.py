#!/usr/bin/env python3
"""A gateway whose replication messages do not reach its backups stays in the DNS answers and drops every SYN.

The cut is one-way, from gateway-0 to the other gateways. CONTROL=1 cuts both directions, which the gateway handles.
"""
import collections
import socket
import sys
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, check_echo, log_step, query_dns, run_scenario


def run(cluster):
    cluster.run_simulator("up", "--detach", "--publish")
    cluster.run_simulator("vm", "create", "server")
    dns_name, public_port = cluster.publish_service("echo", 7, ["server"])
    name_server = cluster.list_nodes("control")[0]["address"]
    address = next(gateway["public_address"] for gateway in cluster.list_resources("gateway") if gateway["name"] == "gateway-0")
    check_echo(socket.create_connection((address, public_port), timeout=5))
    cluster.run_simulator("fault", "partition", "gateway-0", "gateway-1,gateway-2", *([] if IS_CONTROL_RUN else ["--one-way"]))
    time.sleep(15)
    results = collections.Counter()
    for _ in range(3):
        is_offered = address in query_dns(name_server, dns_name)[1]
        try:
            check_echo(socket.create_connection((address, public_port), timeout=12))
            outcome = "served"
        except OSError as error:
            outcome = "no answer in 12 s" if isinstance(error, TimeoutError) else "refused"
        results[f"{'in' if is_offered else 'not in'} the DNS answer, {outcome}"] += 1
    log_step([(gateway["name"], gateway["state"], gateway.get("reason")) for gateway in cluster.list_resources("gateway")])
    return any("no answer" in result for result in results), f"gateway-0, 15 s and more after the cut: {dict(results)}"


run_scenario(run)
