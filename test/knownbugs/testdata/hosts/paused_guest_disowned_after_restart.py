#!/usr/bin/env python3
"""After an agent's restart, `ovgate status` says that the host does not have a guest that is merely paused.

CONTROL=1 leaves the restart out.
"""
import sys

sys.dont_write_bytecode = True
from libvirt_site import IS_CONTROL, QEMUGuest, log, poll_until, run_scenario, wait_until


def check_status(site):
    host = site.hosts[0]
    guest = QEMUGuest(site, 1, host, "vnet3")
    guest.start_qemu()
    guest.attach_qemu()
    guest.run_qmp("stop")
    wait_until(lambda: guest.get_state() == "paused", 10, "the state paused")
    if not IS_CONTROL:
        host.stop_agent()
        host.start_agent()
    if not poll_until(lambda: guest.get_listing()["disowned"], 15) or poll_until(lambda: not guest.get_listing()["disowned"], 10):
        return False, "the paused VM is not reported as misplaced"
    log(host.get_status_text())
    return True, " ".join(next(line for line in site.run_ovgate("status", check=False).stdout.splitlines() if line.startswith("problem")).split())


run_scenario(check_status, host_count=1)
