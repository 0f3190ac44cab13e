#!/usr/bin/env python3
"""A domain whose UUID was imported in upper case is attached. CONTROL=1 imports it in lower case."""
import sys
sys.dont_write_bytecode = True
from libvirt_site import IS_CONTROL, Domain, poll_until, run_scenario


def check_import(site):
    domain = Domain(site, 1, site.hosts[0])
    domain.run_virsh("start")
    if not IS_CONTROL:
        domain.uuid = domain.uuid.upper()
    domain.import_vm()
    is_attached = poll_until(domain.host.list_roles, 15)
    return not is_attached, f"the VM is listed as {domain.get_state()}, and the agent reports: {domain.host.get_status_text()[-300:]}"


run_scenario(check_import, host_count=1)
