#!/usr/bin/env python3
"""After an offer that was never used, both hosts refuse to delete the destroyed VM.

The migration is abandoned without `withdraw`, which docs/host-agent.md allows. Later QEMU gets `stop` and `quit`, and the
owner runs `ovgated host delete`. CONTROL=1 leaves the offer out.
"""
import sys
import time

sys.dont_write_bytecode = True
from libvirt_site import IS_CONTROL, EchoSession, QEMUGuest, log, poll_until, run_scenario


def check_deletion(site):
    owner, other = site.hosts
    guest = QEMUGuest(site, 1, owner, "vnet3")
    guest.start_qemu()
    guest.attach_qemu()
    session = EchoSession(guest)
    if not IS_CONTROL:
        owner.run_agent_command("offer", guest.vm_id, "--to", f"{other.name}={other.tunnel_endpoint}")
    guest.run_qmp("stop")
    time.sleep(0.5)
    guest.run_qmp("quit")
    guest.qemu.wait()
    time.sleep(0.5)
    for host in site.hosts:
        result = host.run_agent_command("delete", guest.vm_id, check=False)
        log(f"delete on {host.name}: status {result.returncode}", result.stderr.strip())
        if result.returncode == 0 and poll_until(lambda: session.error, 5):
            return False, f"the VM was deleted; session: {session.error}"
    return True, f"both hosts refuse the deletion; {guest.describe_listing()}; session: {session.describe_state()}"


run_scenario(check_deletion)
