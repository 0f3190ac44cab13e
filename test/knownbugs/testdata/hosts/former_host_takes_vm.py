#!/usr/bin/env python3
"""Right after a migration, its source attaches the VM at the next epoch, with another TAP device.

CONTROL=1 uses the epoch after that.
"""
import json
from libvirt_site import IS_CONTROL, poll_until, run_scenario, wait_until


def check_owner(site):
    domain, (source, destination) = site.start_domain(), site.hosts
    domain.migrate(destination, "--live")
    wait_until(lambda: int(domain.get_listing()["epoch"]) > 1000 and source.list_roles() in ([], ["none"], ["forwarding"]), 30, "the end of the migration")
    vm = domain.get_listing()
    source.run("ip", "tuntap", "add", "port0", "mode", "tap", "vnet_hdr")
    request = {"vm": {name: vm[name] for name in ("id", "vni", "address")}, "epoch": int(vm["epoch"]) + 1 + IS_CONTROL, "device": {"name": "port0"}}
    reply = site.run("curl", "--unix-socket", f"{source.directory}/api.sock", "--json", json.dumps(request), "http://host/ovgate.v1.HostService/Attach").stdout
    if poll_until(lambda: domain.get_listing()["host"] == source.name, 5):
        return True, f"the former host has taken the VM: {domain.describe_listing()}"
    return False, f"the VM stays on the destination: {reply}"


run_scenario(check_owner)
