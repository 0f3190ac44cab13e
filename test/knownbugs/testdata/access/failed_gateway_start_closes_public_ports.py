#!/usr/bin/env python3
"""A second public gateway in a restart loop takes the published services of the running one down.

gateway-1 lacks CAP_NET_RAW, so it exits with an error right after it has registered. START_COUNT starts are RESTART_DELAY_S apart.
CONTROL=1 never starts it.
"""
import os
import socket
import sys
import threading
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, check_echo, log_step, query_dns, run_scenario

START_COUNT = 0 if IS_CONTROL_RUN else int(os.environ.get("START_COUNT", 20))
RESTART_DELAY_S = float(os.environ.get("RESTART_DELAY_S", 1))
OBSERVATION_S = float(os.environ.get("OBSERVATION_S", 28))


def run(cluster):
    cluster.run_simulator("up", "--detach", "--publish", "--gateways", 2)
    cluster.run_simulator("vm", "create", "server")
    cluster.run_simulator("node", "stop", "gateway-1")
    time.sleep(2)
    dns_name, public_port = cluster.publish_service("echo", 7, ["server"], gateway_count=1)
    name_server = cluster.list_nodes("control")[0]["address"]
    endpoint = (query_dns(name_server, dns_name)[1][0], public_port)
    flags = cluster.run_simulator("node", "flags", "gateway-1").stdout.splitlines()

    def start_gateway():
        for index in range(START_COUNT):
            result = cluster.run_command("setpriv", "--bounding-set=-net_raw", "ovgated", "gateway", *flags, check=False)
            if index == 0:
                log_step(f"gateway-1 exited with {result.returncode}: {result.stderr.splitlines()[-1]}")
            time.sleep(RESTART_DELAY_S)
    threading.Thread(target=start_gateway, daemon=True).start()
    previous_result, longest_outage_s = None, 0
    last_success_time = start_time = time.monotonic()
    while time.monotonic() < start_time + OBSERVATION_S:
        try:
            with socket.create_connection(endpoint, timeout=1) as connection:
                check_echo(connection)
            outcome, last_success_time = "served", time.monotonic()
        except OSError as error:
            outcome = type(error).__name__
        longest_outage_s = max(longest_outage_s, time.monotonic() - last_success_time)
        if (result := f"{outcome}; DNS response code {query_dns(name_server, dns_name)[0]}") != previous_result:
            log_step(previous_result := result)
        time.sleep(0.1)
    return longest_outage_s > 5, f"the running gateway served no public connection for {longest_outage_s:.1f} s"


run_scenario(run)
