#!/usr/bin/env python3
"""--max-mbit bounds a tenant's payload in the whole fleet.

One client of a published service sends 50,000 bytes and reads their echo to EOF, with a new connection for each
request, to a random one of eight gateways. With CONTROL=1 it always uses the same gateway.
"""
import random
import socket
import sys
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, log_step, read_exactly, run_scenario

LIMIT_MBIT, MESSAGE_SIZE, DURATION_S = 10, 50_000, 20


def run(cluster):
    cluster.run_simulator("up", "--detach", "--publish", "--gateways", 8)
    cluster.run_simulator("vm", "create", "web")
    cluster.run_client("tenant", "update", "demo", "--max-mbit", LIMIT_MBIT)
    endpoints = cluster.publish_service("web", 7, "web")[:1 if IS_CONTROL_RUN else None]

    def measure_rate(duration_s):
        request_count, start_time = 0, time.monotonic()
        while time.monotonic() < start_time + duration_s:
            with socket.create_connection(random.choice(endpoints), timeout=20) as connection:
                connection.sendall(b"x" * MESSAGE_SIZE)
                connection.shutdown(socket.SHUT_WR)
                read_exactly(connection, MESSAGE_SIZE)
                connection.recv(1)
            request_count += 1
        return request_count * MESSAGE_SIZE * 8 / 1e6 / (time.monotonic() - start_time)

    log_step(f"warm-up: {measure_rate(3):.1f} Mbit/s")
    rate_mbit = measure_rate(DURATION_S)
    return rate_mbit > 1.25 * LIMIT_MBIT, f"one client got {rate_mbit:.1f} Mbit/s each way for {DURATION_S} s with --max-mbit {LIMIT_MBIT} through {len(endpoints)} gateways"


run_scenario(run)
