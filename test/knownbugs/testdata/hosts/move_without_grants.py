#!/usr/bin/env python3
"""A domain migrates twice while the control node is down. Then all agents and gateways restart, and the control node returns.

CONTROL=1 restarts no node.
"""
import signal
from libvirt_site import IS_CONTROL, EchoSession, end_process, poll_until, run_scenario


def check_location(site):
    domain = site.start_domain()
    session = EchoSession(domain)
    end_process(site.control, signal.SIGTERM)
    for destination in site.hosts[1:]:
        domain.migrate(destination, "--live")
        assert session.wait_for_echo(30), f"the session on {destination.name}: {session.describe_state()}"
    if not IS_CONTROL:
        for host in site.hosts:
            host.stop_agent()
        for index, gateway in enumerate(site.gateways):
            end_process(gateway)
            site.start_gateway(index)
        for host in site.hosts:
            host.start_agent()
    site.start_control()
    is_reachable = poll_until(lambda: domain.dial_echo(5) == "ok", 20)
    return not is_reachable, f"the VM on host-2 is {'' if is_reachable else 'un'}reachable: {domain.describe_listing()}"


run_scenario(check_location, host_count=3)
