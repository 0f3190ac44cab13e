#!/usr/bin/env python3
"""A domain migrates to a host on which five other domains have a libvirt job that does not end.

Their QEMU processes are frozen, as by stalled storage, and each has a `virsh domstats` outstanding. A
second gateway process then starts, so the agent renews every offer. CONTROL=1 freezes four instead of five.
"""
import os
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from libvirt_site import CONTROLS, CORE_ADDRESS, IS_CONTROL, OVGATED, EchoSession, end_process, log, read_cpu_times, run_scenario


def check_stall(site):
    domain, destination = site.start_domain(), site.hosts[1]
    # libvirtd does not always grow its pool to max_workers (20), and the blocked calls would then hold up the migration itself.
    destination.run("sh", "-c", "echo 'min_workers = 20' >> /etc/libvirt/libvirtd.conf")
    end_process(destination.libvirtd, signal.SIGTERM)
    destination.start_libvirt()
    neighbors = [site.start_domain(index, destination) for index in range(2, 7)]
    session = EchoSession(domain)
    for neighbor in neighbors[1 if IS_CONTROL else 0:]:
        with open(f"{destination.directory}/run/qemu/{neighbor.name}.pid") as file:
            os.kill(int(file.read()), signal.SIGSTOP)
        subprocess.Popen(["virsh", "--connect", destination.uri, "domstats", neighbor.name], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(1)
    site.start_daemon("gateway-0-new", OVGATED, "gateway", "--credentials", "cluster/nodes/gateway-0", "--controls", CONTROLS, "--listen", f"{CORE_ADDRESS}:7700",
                      "--cluster-listen", f"{CORE_ADDRESS}:7800", "--loops", "1", "--metrics-listen", "127.0.0.1:0")
    time.sleep(3)
    domain.migrate(destination, "--live")
    resumed_at, (idle_before, total_before) = time.monotonic(), read_cpu_times()
    log("libvirt:", domain.run_virsh("domstate", "--reason").stdout.strip())
    has_echo = session.wait_for_echo(100)
    stall_s, (idle_after, total_after) = time.monotonic() - resumed_at, read_cpu_times()
    idle_share = (idle_after - idle_before) / max(total_after - total_before, 1)
    return stall_s > 2 or not has_echo, f"stall after the resume: {stall_s:.1f} s (echo: {has_echo}; cores {idle_share:.0%} idle); session: {session.describe_state()}"


run_scenario(check_stall)
