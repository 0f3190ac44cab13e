#!/usr/bin/env python3
"""Published clients write small messages through two migrations, half of them after a bulk transfer.

Their tenant's part of a memory budget of 256 MiB cannot cover the sockets' overhead. CONTROL=1 has the default budget.
"""
import contextlib
import socket
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, read_exactly, run_scenario, run_shell

CLIENT_COUNT = 400
MESSAGE_SIZES = [100, 200, 330, 600, 1000]
BULK_SIZE = 100_000


def measure_stalls(cluster, connections):
    """Returns each connection's longest time without an echo after a migration's resume."""
    migration = cluster.start_process("ovgate-sim", "vm", "migrate", "server", "--blackout", "7s", stdout=subprocess.DEVNULL)
    resume_time, echo_times, stalls = None, {}, dict.fromkeys(connections, 0)
    while resume_time is None or time.monotonic() < resume_time + 5:
        now = time.monotonic()
        if resume_time is None and migration.poll() is not None:
            resume_time, echo_times = now, dict.fromkeys(connections, now)
        for index, connection in enumerate(connections):
            with contextlib.suppress(BlockingIOError):
                connection.send(bytes(MESSAGE_SIZES[index % len(MESSAGE_SIZES)]))
            with contextlib.suppress(BlockingIOError):
                if connection.recv(1 << 20):
                    echo_times[connection] = now
            if resume_time:
                stalls[connection] = max(stalls[connection], now - echo_times[connection])
        time.sleep(0.002)
    return list(stalls.values())


def run(cluster):
    flags = [] if IS_CONTROL_RUN else ["--gateway-flag=--memory-mib=256"]
    cluster.run_simulator("up", "--detach", "--publish", "--controls", 1, "--gateways", 1, "--hosts", 2, *flags)
    cluster.run_simulator("vm", "create", "server")
    _, port = cluster.publish_service("echo", 7, ["server"], gateway_count=1)
    address = cluster.list_resources("gateway")[0]["public_address"]
    run_shell("ip link set lo mtu 1500")
    connections = [socket.create_connection((address, port), 20) for _ in range(CLIENT_COUNT)]
    for index, connection in enumerate(connections):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for _ in range(8 if index % 2 else 0):
            connection.sendall(bytes(BULK_SIZE))
            read_exactly(connection, BULK_SIZE)
        connection.setblocking(False)
    stalls = measure_stalls(cluster, connections) + measure_stalls(cluster, connections)
    return max(stalls) > 2, f"{sum(stall > 2 for stall in stalls)} stalls of over 2 s after a resume, the longest of {max(stalls):.1f} s"


run_scenario(run)
