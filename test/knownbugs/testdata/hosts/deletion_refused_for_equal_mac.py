#!/usr/bin/env python3
"""A VM with an unused offer is deleted. Its destination has an unattached QEMU process for another guest with the same MAC address.

CONTROL=1 gives that guest another address.
"""
import copy

from libvirt_site import IS_CONTROL, QEMUGuest, run_scenario, wait_until


def check_deletion(site):
    source = QEMUGuest(site, 1, site.hosts[0], "vnet1")
    source.start_qemu()
    source.attach_qemu()
    other = copy.copy(source)
    other.name, other.host = "other", site.hosts[1]
    if IS_CONTROL:
        other.mac = "52:54:00:12:34:ff"
    other.start_qemu("-incoming", "defer")
    source.host.run_agent_command("offer", source.vm_id, "--to", f"{other.host.name}={other.host.tunnel_endpoint}")
    result = None

    def try_deletion():
        nonlocal result
        result = source.host.run_agent_command("delete", source.vm_id, check=False)
        return result.returncode == 0 or "end the QEMU process there first" in result.stderr

    wait_until(try_deletion, 60, "the destination's answer")
    return result.returncode != 0, f"the deletion has exit status {result.returncode}: {result.stderr.strip()}"


run_scenario(check_deletion)
