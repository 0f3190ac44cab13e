#!/usr/bin/env python3
"""An agent saves a deletion that no other node learns, and loses that disk. A VM with the same ID runs when the old disk returns.

CONTROL=1 keeps the new disk.
"""
from testbed import *


def check_vm(directory):
    site = Site(directory, host_count=1)
    site.start_nodes()
    site.create_vm("web")
    site.stop_node("control-0")
    run_shell("ip link set host-0 nomaster")
    site.call_host("host-0", "Delete", {"vmId": site.vms["web"]["id"]})
    site.stop_node("host-0")
    run_shell(f"mv {directory}/host-0 {directory}/old; ip link set host-0 master br0")
    site.start_node("control-0")
    site.start_node("host-0")
    site.wait_until_ready("host-0")
    site.attach_vm("web")
    wait_until(lambda: run_shell("ovgate connect web 7", check=False, input="x").stdout == "x", 30, "the VM is reachable again")
    site.stop_node("host-0")
    if not IS_CONTROL:
        run_shell(f"rm -r {directory}/host-0; mv {directory}/old {directory}/host-0")
    site.start_node("host-0")
    site.wait_until_ready("host-0")
    time.sleep(3)
    vm_count = len(list_resources("vm"))
    return vm_count == 0, f"the directory has {vm_count} VMs after the agent's restart"


run_main(check_vm)
