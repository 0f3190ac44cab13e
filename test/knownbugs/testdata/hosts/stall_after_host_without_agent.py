#!/usr/bin/env python3
"""A guest that has passed through a host without an agent stalls after it resumes on a healthy host.

The guest (CUBIC, accepts ICMP) prints a line every 50 ms. It migrates to host-1, whose agent is down, and leaves for
host-2 after 7 s; a second round stays for 14 s. CONTROL=1 stops that agent after the arrival instead of before it, so the
outage is equally long, but no pause is announced during it.

FAULT=cut drops host-1's traffic with the other nodes instead of stopping its agent. FAULT=cut-and-heal ends that cut instead of migrating
again, and measures from its end.
"""
import os
import select
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from libvirt_site import IS_CONTROL, OVGATE, log, read_cpu_times, run_scenario

FAULT = os.environ.get("FAULT", "agent")
CUT_RULES = ("add table ip cut; add chain ip cut input { type filter hook input priority 0; }; add chain ip cut output { type filter hook output priority 0; }; "
             "add rule ip cut input udp dport 6081 drop; add rule ip cut output udp sport 6081 drop; add rule ip cut output tcp dport 7444 drop")


def start_fault(host):
    if FAULT == "agent":
        host.stop_agent()
    else:
        host.run("nft", CUT_RULES)


def end_fault(host):
    if FAULT == "agent":
        host.start_agent()
    else:
        host.run("nft", "flush ruleset")


def discard_output(session):
    while select.select([session.stdout], [], [], 0)[0] and os.read(session.stdout.fileno(), 65536):
        pass


def check_stall(site):
    domain, (first, second, third) = site.start_domain(), site.hosts
    session = subprocess.Popen([OVGATE, "connect", domain.name, "23"], env=site.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    session.stdin.write(b"cat /proc/sys/net/ipv4/tcp_congestion_control; while usleep 50000; do echo line; done\n")
    log("congestion control:", session.stdout.readline().decode().strip())
    results = []
    for outage_s, destination in (7, third), (14, first):
        time.sleep(2)
        if not IS_CONTROL:
            start_fault(second)
        domain.migrate(second, "--live")
        if IS_CONTROL:
            time.sleep(2)
            start_fault(second)
        time.sleep(outage_s)
        discard_output(session)
        if FAULT == "cut-and-heal":
            end_fault(second)
        else:
            domain.migrate(destination, "--live")
        resumed_at, (idle_before, total_before) = time.monotonic(), read_cpu_times()
        has_output = select.select([session.stdout], [], [], 40)[0] and session.stdout.read(1)
        stall_s, (idle_after, total_after) = time.monotonic() - resumed_at, read_cpu_times()
        log(f"outage of {outage_s} s: stall of {stall_s:.1f} s, cores {(idle_after - idle_before) / max(total_after - total_before, 1):.0%} idle")
        results.append(stall_s if has_output else float("inf"))
        end_fault(second)
        if domain.host is second:
            domain.migrate(destination, "--live")
    return max(results) > 2, "stalls after the end of the outage: " + ", ".join(f"{stall_s:.1f} s" for stall_s in results)


run_scenario(check_stall, host_count=3)
