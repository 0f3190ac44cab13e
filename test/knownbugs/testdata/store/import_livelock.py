#!/usr/bin/env python3
"""An import of 1,000 VMs, and a drain behind it, finish beside three writes a second at another control node.

The overlay's oldest VMs have been deleted, which makes the allocation of addresses slow. CONTROL=1 omits the other writes.
"""
import os
import sys
import threading
import time
sys.dont_write_bytecode = True
from cluster import IS_CONTROL_RUN, log_step, run_scenario, start_cluster

WRITES_PER_SECOND = 3
TIMEOUT_S = 40


def read_cpu_ticks():
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [list(map(int, line.split()[1:9])) for line in open("/proc/stat") if line.split()[0] in names]
    return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))


def build_import(prefix, vm_count):
    return {"vms": [{"name": f"{prefix}-{index}", "providerId": f"{prefix}-{index}", "overlay": "default"} for index in range(vm_count)]}


def check_import_finishes():
    with start_cluster("--gateways", "1", "--hosts", "1", "--log-level", "warn") as cluster:
        operator = cluster.connect_admin("control-0", timeout_s=TIMEOUT_S)
        old_vms = operator.require("CreateVMs", build_import("old", 20000))["vms"]
        operator.require("DeleteVMs", {"ids": [vm["id"] for vm in old_vms[:10000]]})
        stop_event, results = threading.Event(), {}

        def create_tokens():
            connection = cluster.connect_admin("control-1")
            while not IS_CONTROL_RUN and not stop_event.wait(1 / WRITES_PER_SECOND):
                connection.call("CreateToken", {"tenant": "demo"})

        def measure_call(method, request, delay_s):
            time.sleep(delay_s)
            start_time = time.monotonic()
            code, _ = cluster.connect_admin("control-0", timeout_s=TIMEOUT_S - 2 * delay_s).call(method, request)
            results[method] = ("no answer" if code == "unknown" else code, round(time.monotonic() - start_time, 1))

        threads = [threading.Thread(target=create_tokens), threading.Thread(target=measure_call, args=("DrainGateway", {"name": "gateway-0"}, 1))]
        for thread in threads:
            thread.start()
        start_idle, start_total = read_cpu_ticks()
        measure_call("CreateVMs", build_import("new", 1000), 0)
        end_idle, end_total = read_cpu_ticks()
        stop_event.set()
        for thread in threads:
            thread.join()
        log_step([line for line in cluster.fetch_monitoring_page("control-0", "/metrics")[1].splitlines() if line.startswith("ovgate_control_commits")])
        return (any(code != "ok" for code, _ in results.values()),
                f"results and seconds: {results}; the CPUs were {100 * (end_idle - start_idle) // (end_total - start_total)}% idle")


run_scenario(check_import_finishes)
