#!/usr/bin/env python3
"""One tenant's health checks, which no admission limit covers, keep another tenant from opening sessions.

The admin of tenant "busy" publishes SERVICE_COUNT services (the limit is 256) with the same VM_COUNT backends, and nobody connects to
them. The backends are paused, or with FAULT=firewall drop SYNs.
Tenant "demo" dials its own VM on another host, and measures an open session. CONTROL=1 publishes with --health-interval 0.
"""
import collections
import concurrent.futures
import os
import socket
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, check_echo, log_step, read_cpu_times, run_scenario

FAULT = os.environ.get("FAULT", "pause")
VM_COUNT = int(os.environ.get("VM_COUNT", 260))
SERVICE_COUNT = int(os.environ.get("SERVICE_COUNT", 256))
HEALTH_INTERVAL_MS = 0 if IS_CONTROL_RUN else int(os.environ.get("HEALTH_INTERVAL_MS", 5000))
OBSERVATION_S = float(os.environ.get("OBSERVATION_S", 25))


def create_backend(cluster, name):
    cluster.run_simulator("vm", "create", name, "--tenant", "busy", "--overlay", "pool", "--host", "host-1", "--kind", "linux" if FAULT == "firewall" else "netstack")
    if FAULT == "firewall":
        cluster.run_simulator("vm", "exec", name, "--", "nft", "table ip filter { chain input { type filter hook input priority 0; tcp dport 7 drop; }; }")


def run(cluster):
    cluster.run_simulator("up", "--detach", "--publish", "--controls", 1, "--gateways", int(os.environ.get("GATEWAY_COUNT", 1)), "--hosts", 3)
    cluster.run_simulator("vm", "create", "victim", "--host", "host-0")
    cluster.run_client("tenant", "create", "busy")
    cluster.run_client("overlay", "create", "pool", "--tenant", "busy", "--cidr", "10.1.0.0/16")
    names = [f"backend-{index}" for index in range(VM_COUNT)]
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda name: create_backend(cluster, name), names))
    token = cluster.create_token("--tenant", "busy", "--role", "admin")
    forward = cluster.start_process("ovgate", "forward", "victim", "0:7", stdout=subprocess.PIPE, text=True)
    connection = socket.create_connection(("127.0.0.1", int(forward.stdout.readline().rsplit(":", 1)[1])), timeout=30)
    check_echo(connection)
    for index in range(SERVICE_COUNT):
        name = f"service-{index}"
        for procedure, request in (("CreateService", {"service": {"name": name, "overlay": "pool", "port": 7, "backends": names}}),
                                   ("PublishService", {"name": name, "publication": {"healthIntervalMs": HEALTH_INTERVAL_MS}})):
            status, response = cluster.call_api(procedure, token, request)
            if status != 200:
                raise RuntimeError(f"{procedure}: {response}")
            time.sleep(0.005)
    log_step(f"published {SERVICE_COUNT} services with {VM_COUNT} backends")
    for name in names if FAULT == "pause" else []:
        cluster.start_process("ovgate-sim", "vm", "migrate", name, "--to", "host-2", "--blackout", f"{OBSERVATION_S + 25}s", stdout=subprocess.DEVNULL)
    time.sleep(10)

    latencies, results, end_time = [], collections.Counter(), time.monotonic() + OBSERVATION_S

    def measure_latency():
        while time.monotonic() < end_time:
            start_time = time.monotonic()
            try:
                check_echo(connection)
            except (OSError, EOFError) as error:
                results[f"open session: {error!r}"] += 1
                return
            latencies.append(time.monotonic() - start_time)
            time.sleep(0.05)
    thread = threading.Thread(target=measure_latency)
    thread.start()
    first_idle, first_total = read_cpu_times()
    while time.monotonic() < end_time:
        result = cluster.run_client("connect", "victim", 79, check=False)
        results["connected" if result.returncode == 0 else result.stderr.split("(session")[0].strip()] += 1
        time.sleep(0.2)
    thread.join()
    last_idle, last_total = read_cpu_times()
    for node in cluster.list_nodes("gateway"):
        log_step(subprocess.run(["ps", "-o", "rss,cputime", "-p", str(node["pid"])], capture_output=True, text=True).stdout.split())
    log_step(f"idle share of the cores: {(last_idle - first_idle) / (last_total - first_total):.0%}")
    return set(results) != {"connected"} or max(latencies) > 2, f"the other tenant's dials: {dict(results)}; its slowest echo: {max(latencies):.3f} s"


run_scenario(run)
