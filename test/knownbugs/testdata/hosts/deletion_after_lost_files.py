#!/usr/bin/env python3
"""`delete` runs on the source of a completed migration. The destination has not started the guest, its agent is down, and the source's has lost its files.

CONTROL=1 keeps the files.
"""
import copy
import shutil

from libvirt_site import IS_CONTROL, EchoSession, QEMUGuest, poll_until, run_scenario, wait_until


def check_deletion(site):
    source = QEMUGuest(site, 1, site.hosts[0], "vnet1")
    source.start_qemu()
    source.attach_qemu()
    session = EchoSession(source)
    destination = copy.copy(source)
    host = destination.host = site.hosts[1]
    uri = f"tcp:{host.address}:4444"
    destination.start_qemu("-incoming", uri, "-S")
    offer = source.host.run_agent_command("offer", source.vm_id, "--to", f"{host.name}={host.tunnel_endpoint}").stdout
    host.run_agent_command("prepare", "--pid", str(destination.qemu.pid), "--qmp", f"{host.directory}/{source.name}-agent.qmp",
                           "--tap", source.tap_name, "--mac", source.mac, input=offer)
    source.run_qmp("migrate", uri=uri)
    wait_until(lambda: '"paused"' in destination.run_qmp("query-status"), 90, "the end of the migration")
    host.stop_agent()
    source.host.stop_agent()
    if not IS_CONTROL:
        shutil.rmtree(f"{source.host.directory}/data/qemu")
    source.host.start_agent()
    if not poll_until(lambda: source.host.run_agent_command("delete", source.vm_id, check=False).returncode == 0, 10):
        return False, "the deletion was refused"
    poll_until(lambda: session.error, 10)
    return True, f"the source has deleted the VM that waits on the destination; session: {session.describe_state()}"


run_scenario(check_deletion)
