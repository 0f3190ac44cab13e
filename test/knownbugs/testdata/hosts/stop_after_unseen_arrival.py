#!/usr/bin/env python3
"""A domain migrates to a host whose agent is down, and is destroyed there before the agent returns.

CONTROL=1 starts the agent before the domain's end.
"""
from libvirt_site import IS_CONTROL, poll_until, run_scenario


def check_stop(site):
    domain, destination = site.start_domain(), site.hosts[1]
    destination.stop_agent()
    domain.migrate(destination, "--live", "--persistent", "--undefinesource")
    if IS_CONTROL:
        destination.start_agent()
        domain.wait_for_guest()
    domain.run_virsh("destroy")
    if not IS_CONTROL:
        destination.start_agent()
    if poll_until(lambda: domain.get_state() == "stopped", 15):
        return False, "the VM is stopped"
    return True, f"15 s after the domain's end, the VM is not stopped: {domain.describe_listing()}"


run_scenario(check_stop)
