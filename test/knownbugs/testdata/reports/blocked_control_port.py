#!/usr/bin/env python3
"""A firewall drops one host's datagrams to a gateway's control port. The gateway's coverage of that host must end within 5 s.

The delay depends on the phase of the gateway's checks, so there are up to three attempts. CONTROL=1 blocks the data ports instead.
"""
from testbed import *

PORTS, LIMIT_S = "!= 7450" if IS_CONTROL else "7450", 5


def wait_for_gateway_count(expected):
    wait_until(lambda: any((host["name"], host["gateway_count"]) == ("host-0", expected) for host in list_resources("host")), 30,
               f"{expected} gateways cover host-0")


def check_coverage(directory):
    site = Site(directory, host_count=3)
    site.start_nodes()
    site.create_vm("web")
    for _ in range(3):
        wait_for_gateway_count(2)
        run_shell("nft -f -", "gateway-0", input=f"""table ip test {{
            chain input {{ type filter hook input priority 0; ip saddr {site.addresses["host-0"]} udp dport {PORTS} drop; }}
        }}""")
        start_time = time.monotonic()
        wait_for_gateway_count(1)
        if (delay_s := time.monotonic() - start_time) > LIMIT_S:
            return True, f"the coverage ended {delay_s:.1f} s after the port was blocked"
        run_shell("nft flush ruleset", "gateway-0")
    return False, f"the coverage always ended within {LIMIT_S} s"


run_main(check_coverage)
