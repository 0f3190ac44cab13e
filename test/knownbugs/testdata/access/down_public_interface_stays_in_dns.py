#!/usr/bin/env python3
"""A gateway whose public interface is down logs that twice a second, and stays ready and in the DNS answers.

Each gateway has one interface for the cluster and another for published services. CONTROL=1 leaves the interface up.
"""
import socket
import sys
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, check_echo, log_step, query_dns, run_scenario, run_shell


def start_gateway_machine(cluster, index):
    name, address, namespace_pid = f"gateway-{index}", f"10.88.0.{10 + index}", cluster.create_namespace()
    for link in range(2):
        run_shell(f"ip link add veth{link}-{index} master bridge{link} up type veth peer name eth{link} netns {namespace_pid}")
    run_shell("ip address flush dev lo; sysctl -q net.ipv4.conf.all.route_localnet=1 net.ipv4.conf.all.arp_ignore=1; ip link set eth0 up; ip link set eth1 up;"
              f"ip address add {address}/24 dev eth0; ip address add 10.89.0.{10 + index}/24 dev eth1; ip route add default via 10.88.0.1", namespace_pid)
    cluster.start_process(
        "nsenter", "-n", "-t", namespace_pid, "ovgated", "gateway", "--credentials", f"{cluster.directory}/credentials/nodes/{name}",
        "--controls", cluster.get_node_flag(name, "controls"), "--listen", f"{address}:7450", "--cluster-listen", f"{address}:7460",
        "--metrics-listen", f"{address}:7440", "--loops", 1, "--public-address", f"10.89.0.{100 + index}", "--public-interface", "eth1",
        stderr=open(f"{cluster.work_directory}/{name}.log", "w"))
    return namespace_pid


def run(cluster):
    for link in range(2):
        run_shell(f"ip link add bridge{link} address 02:00:00:00:00:0{link + 1} up type bridge; ip address add 10.{88 + link}.0.1/24 dev bridge{link}")
    run_shell("sysctl -q net.ipv4.conf.all.route_localnet=1 net.ipv4.conf.all.arp_announce=2")
    cluster.run_simulator("up", "--detach", "--publish", "--controls", 1)
    cluster.run_simulator("vm", "create", "server")
    cluster.run_simulator("node", "stop", "gateways")
    namespace_pids = [start_gateway_machine(cluster, index) for index in range(3)]
    dns_name, public_port = cluster.publish_service("echo", 7, ["server"])
    check_echo(socket.create_connection(("10.89.0.100", public_port), timeout=5))
    if not IS_CONTROL_RUN:
        run_shell("ip link set eth1 down", namespace_pids[0])
    time.sleep(30)
    unreachable = []
    for address in query_dns(cluster.list_nodes("control")[0]["address"], dns_name)[1]:
        try:
            check_echo(socket.create_connection((address, public_port), timeout=5))
        except OSError as error:
            unreachable.append(f"{address} ({error})")
    log_step(open(f"{cluster.work_directory}/gateway-0.log").readlines()[-1].strip()[:160])
    log_step([(gateway["name"], gateway["state"]) for gateway in cluster.list_resources("gateway")])
    return bool(unreachable), f"unreachable addresses in the DNS answer after 30 s: {', '.join(unreachable) or 'none'}"


run_scenario(run)
