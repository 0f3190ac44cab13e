#!/usr/bin/env python3
"""A domain is defined from its live XML, its host crashes, and it starts paused.

CONTROL=1 starts it without --paused.
"""
import os
import shutil
import signal
from libvirt_site import IS_CONTROL, end_process, poll_until, run_scenario


def check_id(site):
    domain, host = site.start_domain(), site.hosts[0]
    with open(domain.xml_path, "w") as file:
        file.write(domain.run_virsh("dumpxml").stdout)
    host.run_virsh("define", domain.xml_path)
    vm_id = domain.get_listing()["id"]
    host.stop_agent(signal.SIGKILL)
    end_process(host.libvirtd)
    with open(f"{host.directory}/run/qemu/{domain.name}.pid") as file:
        os.kill(int(file.read()), signal.SIGKILL)
    shutil.rmtree(f"{host.directory}/run/qemu")
    host.start_libvirt()
    domain.run_virsh("start", *([] if IS_CONTROL else ["--paused"]))
    host.start_agent()
    if poll_until(lambda: domain.get_listing()["id"] != vm_id, 15):
        return False, "the VM has a new ID"
    return True, f"the new guest has the ID of the crashed one: {domain.describe_listing()}"


run_scenario(check_id, host_count=1)
