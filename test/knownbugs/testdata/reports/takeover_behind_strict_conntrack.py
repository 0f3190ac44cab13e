#!/usr/bin/env python3
"""Published clients must get a RST within 5 s of a machine loss, also if the gateway machines have a strict stateful firewall.

The firewall accepts everything on lo, as the docs require, and drops INVALID packets. nf_conntrack_tcp_loose is 0,
as SYNPROXY requires and flood hardening guides advise. CONTROL=1 leaves it at 1.
"""
import sys
sys.dont_write_bytecode = True
from testbed import *

WAIT_S = 30
FIREWALL = """table inet filter { chain input { type filter hook input priority 0; policy drop;
    iif lo accept; ct state established,related accept; ct state invalid drop;
    tcp dport { 7440-7460, 20000-32767 } accept; udp dport 7440-7460 accept; }; }"""


def check(directory):
    site = Site(directory, gateway_count=3)
    for name in site.gateways:
        run_shell(f"nft '{FIREWALL}'; echo {int(IS_CONTROL)} > /proc/sys/net/netfilter/nf_conntrack_tcp_loose", name)
    site.start_published_nodes()
    site.create_vm("web")
    port = site.publish_port("web", 7)
    connections = [open_connection("192.0.2.121", port) for _ in range(10)]
    for connection in connections:
        check_echo(connection)
    time.sleep(1)
    run_shell("ip link set gateway-0 nomaster")
    start, start_times, ends = time.monotonic(), read_cpu_times(), []
    for connection in connections:
        connection.settimeout(max(0.01, start + WAIT_S - time.monotonic()))
        ends.append(read_to_end(connection)[1])
    elapsed_s, reset_count = time.monotonic() - start, ends.count("ConnectionResetError")
    return reset_count < len(ends) or elapsed_s > 5, f"{reset_count} of {len(ends)} idle clients were reset within {elapsed_s:.1f} s ({format_idle_share(start_times)})"


run_main(check)
