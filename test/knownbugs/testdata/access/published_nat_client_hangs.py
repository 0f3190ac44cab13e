#!/usr/bin/env python3
"""Idle clients of a published service, behind a Linux NAT, get no RST after their gateway's machine is lost.

Topology: client namespace -> NAT namespace (only a masquerade rule) -> bridge -> two machines with a real ovgated gateway each.
CONTROL=1 routes the clients without the masquerade rule. FAULT=freeze sends SIGSTOP instead of detaching the machine.
"""
import ctypes
import os
import signal
import socket
import sys
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, check_echo, log_step, run_scenario, run_shell, wait_for_resets

CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", 200))
OBSERVATION_S = float(os.environ.get("OBSERVATION_S", 30))
GATEWAY_COUNT = int(os.environ.get("GATEWAY_COUNT", 2))
LOST_COUNT = int(os.environ.get("LOST_COUNT", 1))
CLONE_NEWNET = 0x40000000


def enter_namespace(descriptor):
    if ctypes.CDLL(None, use_errno=True).setns(descriptor, CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "setns failed")


def start_gateway_machine(cluster, index):
    name, address, namespace_pid = f"gateway-{index}", f"10.88.0.{10 + index}", cluster.create_namespace()
    run_shell(f"ip link add veth{index} master bridge0 up type veth peer name eth0 netns {namespace_pid}")
    run_shell("ip address flush dev lo; sysctl -q net.ipv4.conf.all.route_localnet=1; ip link set eth0 up;"
              f"ip address add {address}/24 dev eth0; ip route add default via 10.88.0.1; ip route add 192.168.5.0/24 via 10.88.0.2", namespace_pid)
    return cluster.start_process(
        "nsenter", "-n", "-t", namespace_pid, "ovgated", "gateway", "--credentials", f"{cluster.directory}/credentials/nodes/{name}",
        "--controls", cluster.get_node_flag(name, "controls"), "--listen", f"{address}:7450", "--cluster-listen", f"{address}:7460",
        "--metrics-listen", f"{address}:7440", "--loops", 1, "--public-address", f"10.88.0.{100 + index}", "--public-interface", "eth0",
        stderr=open(f"{cluster.work_directory}/{name}.log", "w"))


def run(cluster):
    run_shell("ip link add bridge0 address 02:00:00:00:00:01 up type bridge; ip address add 10.88.0.1/24 dev bridge0;"
              "sysctl -q net.ipv4.conf.all.route_localnet=1 net.ipv4.conf.all.arp_announce=2")
    cluster.run_simulator("up", "--detach", "--publish", "--controls", 1)
    cluster.run_simulator("vm", "create", "server")
    cluster.run_simulator("node", "stop", "gateways")
    gateways = [start_gateway_machine(cluster, index) for index in range(GATEWAY_COUNT)]
    _, public_port = cluster.publish_service("echo", 7, ["server"], gateway_count=GATEWAY_COUNT)

    router_pid, client_pid = cluster.create_namespace(), cluster.create_namespace()
    run_shell(f"ip link add router0 master bridge0 up type veth peer name wan0 netns {router_pid}")
    run_shell(f"ip link set wan0 up; ip address add 10.88.0.2/24 dev wan0; ip link add lan0 up type veth peer name eth0 netns {client_pid};"
              "ip address add 192.168.5.1/24 dev lan0; sysctl -q net.ipv4.ip_forward=1", router_pid)
    run_shell("ip link set eth0 up; ip address add 192.168.5.2/24 dev eth0; ip route add default via 192.168.5.1", client_pid)
    if not IS_CONTROL_RUN:
        run_shell("nft 'table ip nat { chain postrouting { type nat hook postrouting priority 100; oifname wan0 masquerade; }; }'", router_pid)

    own_namespace = os.open("/proc/self/ns/net", os.O_RDONLY)
    enter_namespace(os.open(f"/proc/{client_pid}/ns/net", os.O_RDONLY))
    connections = [socket.create_connection(("10.88.0.100", public_port), timeout=10) for _ in range(CLIENT_COUNT)]
    enter_namespace(own_namespace)
    for connection in connections:
        check_echo(connection)
    time.sleep(1)
    if capture_path := os.environ.get("CAPTURE_PATH"):
        cluster.start_process("tcpdump", "-U", "--immediate-mode", "-s", 128, "-Z", "root", "-i", "router0", "-w", capture_path, "tcp")
        time.sleep(1)

    fault_time = time.monotonic()
    if os.environ.get("FAULT") == "freeze":
        gateways[0].send_signal(signal.SIGSTOP)
    else:
        run_shell(";".join(f"ip link set veth{index} nomaster" for index in range(LOST_COUNT)))
    log_step(f"gateway-0 has failed with {CLIENT_COUNT} idle clients")
    delays = wait_for_resets(connections, fault_time, OBSERVATION_S)
    timely_count = sum(delay <= 5 for delay in delays)
    log_step(f"the last reset came after {max(delays, default=0):.2f} s")
    return timely_count < CLIENT_COUNT, (f"{timely_count} of {CLIENT_COUNT} clients were reset within 5 s; "
                                         f"{CLIENT_COUNT - len(delays)} are still connected after {OBSERVATION_S:.0f} s")


if __name__ == "__main__":
    run_scenario(run)
