#!/usr/bin/env python3
"""VMs that send TCP segments to a gateway's ingress address, without any session, stall another tenant.

Each of SENDER_COUNT VMs of tenant "noisy" has its own host. Tenant "demo" has a VM on a further host, with interactive sessions,
a bulk echo and new dials. CONTROL=1 aims the same segments at a second, drained gateway, so the cores are equally busy.
"""
import collections
import os
import socket
import subprocess
import sys
import threading
import time
import urllib.request

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, check_echo, log_step, read_cpu_times, read_exactly, run_scenario

SENDER_COUNT = int(os.environ.get("SENDER_COUNT", 2))
LOOP_COUNT = int(os.environ.get("LOOP_COUNT", 2))
SEGMENT_SIZE = int(os.environ.get("SEGMENT_SIZE", 48))
OBSERVATION_S = float(os.environ.get("OBSERVATION_S", 30))
SENDER_PROGRAM = r'''
import socket, struct, subprocess, sys, time
destination, segment_size, duration_s = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
probe = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
probe.connect((destination, 9))
probe.send(b"")
time.sleep(0.2)
neighbor = subprocess.check_output(["ip", "-4", "neighbor"], text=True).split()
link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
link.setsockopt(263, 15, 1)  # SOL_PACKET, PACKET_VNET_HDR
link.bind((neighbor[2], 0))
payload_size = 65000
frame = (struct.pack("<BBHHHH", 1, 1, 54, segment_size, 34, 16) + bytes.fromhex(neighbor[4].replace(":", "")) + link.getsockname()[4] + b"\x08\x00"
         + struct.pack(">BBHHHBBH", 0x45, 0, 40 + payload_size, 0, 0x4000, 64, 6, 0) + socket.inet_aton(probe.getsockname()[0]) + socket.inet_aton(destination)
         + struct.pack(">HHIIBBHHH", 5000, 2000, 1, 1, 0x50, 0x10, 1000, 0, 0) + bytes(payload_size))
end_time = time.monotonic() + duration_s
while time.monotonic() < end_time:
    for _ in range(12):
        try:
            link.send(frame)
        except OSError:
            pass
    time.sleep(0.001)
'''


def run(cluster):
    cluster.run_simulator("up", "--detach", "--controls", 1, "--gateways", 2, "--hosts", 2 + SENDER_COUNT, f"--gateway-flag=--loops={LOOP_COUNT}")
    cluster.run_simulator("vm", "create", "victim", "--host", "host-0")
    cluster.run_client("gateway", "drain", "gateway-1")
    cluster.run_client("tenant", "create", "noisy")
    cluster.run_client("overlay", "create", "lab", "--tenant", "noisy", "--cidr", "10.1.0.0/24")
    for index in range(SENDER_COUNT):
        cluster.run_simulator("vm", "create", f"sender-{index}", "--kind", "linux", "--tenant", "noisy", "--overlay", "lab", "--host", f"host-{2 + index}")
    forward = cluster.start_process("ovgate", "forward", "victim", "0:7", stdout=subprocess.PIPE, text=True)
    local_port = int(forward.stdout.readline().rsplit(":", 1)[1])
    connections = [socket.create_connection(("127.0.0.1", local_port), timeout=60) for _ in range(8)]
    for connection in connections:
        check_echo(connection)
    ingress_address = cluster.list_resources("gateway")[int(IS_CONTROL_RUN)]["ingress_address"]
    for index in range(SENDER_COUNT):
        cluster.start_process("ovgate-sim", "vm", "exec", f"sender-{index}", "--", sys.executable, "-c", SENDER_PROGRAM, ingress_address, SEGMENT_SIZE, OBSERVATION_S + 1)
    time.sleep(1)

    latencies, results, end_time = collections.defaultdict(list), collections.Counter(), time.monotonic() + OBSERVATION_S

    def measure_latency(connection, message_size):
        while time.monotonic() < end_time:
            start_time = time.monotonic()
            try:
                connection.sendall(bytes(message_size))
                read_exactly(connection, message_size)
            except (OSError, EOFError) as error:
                results[f"open session: {error!r}"] += 1
                return
            latencies[message_size].append(time.monotonic() - start_time)
            time.sleep(0.1)
    threads = [threading.Thread(target=measure_latency, args=(connection, 16 if index < 4 else 30_000)) for index, connection in enumerate(connections)]
    first_idle, first_total = read_cpu_times()
    for thread in threads:
        thread.start()
    while time.monotonic() < end_time:
        start_time = time.monotonic()
        result = cluster.run_client("connect", "victim", 79, check=False)
        latencies["dial"].append(time.monotonic() - start_time)
        results["connected" if result.returncode == 0 else result.stderr.split("(session")[0].strip()] += 1
        time.sleep(0.2)
    last_idle, last_total = read_cpu_times()
    for thread in threads:
        thread.join()
    metrics = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(cluster.list_nodes("gateway")[0]["metrics_url"].removesuffix("/metrics") + "/metrics").read().decode()
    log_step([line for line in metrics.splitlines() if line.startswith("ovgate_gateway_dropped")])
    log_step([line for line in open("/proc/net/snmp") if line.startswith("Udp:")])
    log_step(f"idle share of the cores: {(last_idle - first_idle) / (last_total - first_total):.0%}")
    slowest = {kind: round(max(samples), 2) for kind, samples in latencies.items()}
    return set(results) != {"connected"} or max(slowest.values()) > 2, f"the other tenant: {dict(results)}; slowest in seconds, by message size: {slowest}"


run_scenario(run)
