#!/usr/bin/env python3
"""A client loses its address in an outage, and returns behind a NAT that picks one of two addresses for each socket.

CONTROL=1: the NAT has one address.
"""
from laptop import *


def check_reset(directory):
    site = start_site(directory)
    client = open_session()
    with interrupt_network(client):
        for gateway in site.gateways:
            run_shell("ip route add blackhole 192.0.2.200", gateway)
            if not IS_CONTROL:
                run_shell(f"nft add rule ip nat source ip daddr {site.addresses[gateway]} meta l4proto udp numgen inc mod 2 0 snat to 192.0.2.202", "laptop")
        run_shell("nft add rule ip nat source snat to 192.0.2.201", "laptop")
    failure = read_failure(client, 20)
    return failure is None, failure or "no reset 20 s after the change of the address"


run_main(check_reset)
