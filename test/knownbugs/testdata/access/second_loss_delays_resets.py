#!/usr/bin/env python3
"""If a gateway's first backup fails shortly before the verdict, the surviving backup resets the clients after more than 5 s.

CONTROL=1 fails the second backup instead of the first.
"""
import socket
import sys
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, check_echo, read_cpu_times, run_scenario, run_shell, wait_for_resets
from published_nat_client_hangs import start_gateway_machine

CLIENT_COUNT = 50
SECOND_FAULT_DELAY_S = 2.7


def run(cluster):
    run_shell("ip link add bridge0 address 02:00:00:00:00:01 up type bridge; ip address add 10.88.0.1/24 dev bridge0;"
              "sysctl -q net.ipv4.conf.all.route_localnet=1 net.ipv4.conf.all.arp_announce=2")
    cluster.run_simulator("up", "--detach", "--publish")
    cluster.run_simulator("vm", "create", "server")
    cluster.run_simulator("node", "stop", "gateways")
    for index in range(3):
        start_gateway_machine(cluster, index)
        time.sleep(1.5)  # The order of the starts makes gateway-1 the first backup of gateway-0.
    _, public_port = cluster.publish_service("echo", 7, ["server"])
    connections = [socket.create_connection(("10.88.0.100", public_port), timeout=5) for _ in range(CLIENT_COUNT)]
    for connection in connections:
        check_echo(connection)
    time.sleep(1)
    first_idle, first_total = read_cpu_times()
    run_shell("ip link set veth0 nomaster")
    fault_time = time.monotonic()
    time.sleep(SECOND_FAULT_DELAY_S)
    run_shell(f"ip link set veth{2 if IS_CONTROL_RUN else 1} nomaster")
    delays = wait_for_resets(connections, fault_time, 20)
    last_idle, last_total = read_cpu_times()
    return len(delays) < CLIENT_COUNT or max(delays) > 5, (f"{len(delays)} of {CLIENT_COUNT} clients were reset, the last after {max(delays, default=0):.2f} s; "
                                                           f"the cores were {(last_idle - first_idle) / (last_total - first_total):.0%} idle")


run_scenario(run)
