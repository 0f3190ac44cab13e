#!/usr/bin/env python3
"""--max-mbit bounds a tenant's payload in each direction.

Four clients of a published service send 1,000 bytes and read their echo, each with a new connection for
each request, as HTTP clients without keep-alive do. With CONTROL=1 each client keeps one connection.
"""
import socket
import sys
import threading
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, log_step, read_exactly, run_scenario

LIMIT_MBIT, CLIENT_COUNT, MESSAGE_SIZE, DURATION_S = 1, 4, 1000, 15


def run(cluster):
    cluster.run_simulator("up", "--detach", "--publish")
    cluster.run_simulator("vm", "create", "web")
    endpoints = cluster.publish_service("web", 7, "web")
    cluster.run_client("tenant", "update", "demo", "--max-mbit", LIMIT_MBIT)
    time.sleep(1)
    request_counts, is_finished = [0] * CLIENT_COUNT, threading.Event()

    def send_requests(index):
        while not is_finished.is_set():
            with socket.create_connection(endpoints[index % len(endpoints)], timeout=20) as connection:
                while not is_finished.is_set():
                    connection.sendall(b"x" * MESSAGE_SIZE)
                    read_exactly(connection, MESSAGE_SIZE)
                    request_counts[index] += 1
                    if not IS_CONTROL_RUN:
                        break

    for index in range(CLIENT_COUNT):
        threading.Thread(target=send_requests, args=(index,), daemon=True).start()
    time.sleep(3)
    first_count, start_time = sum(request_counts), time.monotonic()
    time.sleep(DURATION_S)
    request_rate = (sum(request_counts) - first_count) / (time.monotonic() - start_time)
    is_finished.set()
    rate_mbit = request_rate * MESSAGE_SIZE * 8 / 1e6
    log_step(f"{request_rate:.0f} requests a second")
    if request_rate == 0:
        raise RuntimeError("no request was answered")
    return rate_mbit > 1.25 * LIMIT_MBIT, f"{CLIENT_COUNT} clients got {rate_mbit:.2f} Mbit/s each way for {DURATION_S} s with --max-mbit {LIMIT_MBIT}"


run_scenario(run)
