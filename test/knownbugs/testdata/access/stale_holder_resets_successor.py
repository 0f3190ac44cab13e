#!/usr/bin/env python3
"""A backup that holds a dead gateway's public address resets the sessions of the restarted gateway.

gateway-0 is killed, and a backup takes its address. The backup is frozen for 1.2 s while gateway-0 starts again and accepts sessions.
CONTROL=1 leaves the freeze out. FAULT=controls,gateways cuts the backup off from those nodes instead, which needs no race.
"""
import os
import signal
import socket
import sys
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, check_echo, log_step, run_scenario, run_shell, wait_until
from published_nat_client_hangs import start_gateway_machine

ROUND_COUNT = int(os.environ.get("ROUND_COUNT", 16))
SESSION_COUNT = 20
FAULT = "" if IS_CONTROL_RUN else os.environ.get("FAULT", "freeze")


def open_session(public_port):
    try:
        connection = socket.create_connection(("10.88.0.100", public_port), timeout=0.2)
        connection.settimeout(10)
        check_echo(connection)
        return connection
    except (OSError, EOFError):
        return None


def run(cluster):
    run_shell("ip link add bridge0 address 02:00:00:00:00:01 up type bridge; ip address add 10.88.0.1/24 dev bridge0;"
              "sysctl -q net.ipv4.conf.all.route_localnet=1 net.ipv4.conf.all.arp_announce=2")
    cluster.run_simulator("up", "--detach", "--publish", "--controls", 1)
    cluster.run_simulator("vm", "create", "server")
    cluster.run_simulator("node", "stop", "gateways")
    gateways = [start_gateway_machine(cluster, index) for index in range(3)]
    namespace_pids = [gateway.args[3] for gateway in gateways]
    peer_addresses = {"controls": cluster.list_nodes("control")[0]["address"], "gateways": "10.88.0.10-10.88.0.12"}
    _, public_port = cluster.publish_service("echo", 7, ["server"])
    lost_counts = []
    for _ in range(ROUND_COUNT):
        time.sleep(1.5)
        gateways[0].kill()
        gateways[0].wait()
        holder_index = wait_until(lambda: next((index for index in (1, 2) if "10.88.0.100/" in run_shell("ip -4 address", namespace_pids[index])), None), 10, "a backup holds the address")
        if FAULT == "freeze":
            gateways[holder_index].send_signal(signal.SIGSTOP)
            cluster.start_process("sh", "-c", f"sleep 1.2; kill -CONT {gateways[holder_index].pid}")
        elif FAULT:
            addresses = ",".join(peer_addresses[role] for role in FAULT.split(","))
            run_shell(f"nft 'table ip cut {{ chain input {{ type filter hook input priority 0; ip saddr {{ {addresses} }} drop; }};"
                      f"chain output {{ type filter hook output priority 0; ip daddr {{ {addresses} }} drop; }}; }}'", namespace_pids[holder_index])
        gateways[0] = cluster.start_process(*gateways[0].args, stderr=open(f"{cluster.work_directory}/gateway-0.log", "w"))
        connections = [wait_until(lambda: open_session(public_port), 10, "the new gateway-0 accepts") for _ in range(SESSION_COUNT)]
        end_time = time.monotonic() + 3
        while time.monotonic() < end_time:
            for connection in list(connections):
                try:
                    check_echo(connection)
                except ConnectionError:
                    connections.remove(connection)
            time.sleep(0.01)
        if "incarnation ended" in open(f"{cluster.work_directory}/gateway-0.log").read():
            raise RuntimeError("the new gateway-0 did not stay up")
        lost_counts.append(SESSION_COUNT - len(connections))
        log_step(f"gateway-{holder_index} held the address; {lost_counts[-1]} of {SESSION_COUNT} sessions of the running gateway-0 were reset")
        if FAULT not in ("", "freeze"):
            run_shell("nft delete table ip cut", namespace_pids[holder_index])
    return any(lost_counts), f"sessions of a healthy gateway that were reset, of {SESSION_COUNT} in each round: {lost_counts}"


run_scenario(run)
