#!/usr/bin/env python3
"""A VM is unreachable for good if its empty host changes `tunnel-listen` between the import and the first start.

No VM runs during the change, as docs/daemons.md requires. CONTROL=1 changes the port before the import.
"""
import sys
import time

sys.dont_write_bytecode = True
from libvirt_site import IS_CONTROL, Domain, log, poll_until, run_scenario


def renumber_host(host):
    host.stop_agent()
    host.tunnel_endpoint = f"{host.address}:6082"
    host.start_agent()
    time.sleep(2)


def check_attachment(site):
    host = site.hosts[0]
    domain = Domain(site, 1, host)
    domain.run_virsh("undefine")
    if IS_CONTROL:
        renumber_host(host)
    domain.import_vm()
    if not IS_CONTROL:
        renumber_host(host)
    host.run_virsh("create", domain.xml_path)
    if poll_until(lambda: domain.dial_echo() == "ok", 30):
        return False, "the VM is reachable"
    log(host.get_status_text())
    log(site.run_ovgate("status", check=False).stdout)
    return True, f"30 s after the start: {domain.describe_listing()}; new session: {domain.dial_echo(45)}"


run_scenario(check_attachment, host_count=1)
