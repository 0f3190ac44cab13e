#!/usr/bin/env python3
"""`withdraw` exits with 0 and does not bring the VM back, if the destination's guest was stopped before its QEMU exited.

The guest runs briefly on the destination, without traffic. It gets `stop` (as after an I/O error) and `quit`. The source
then gets `withdraw` and `cont`, as docs/host-agent.md describes. CONTROL=1 leaves the `stop` out.
"""
import copy
import select
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from libvirt_site import IS_CONTROL, OVGATE, QEMUGuest, log, run_scenario, wait_until


def check_withdrawal(site):
    source = QEMUGuest(site, 1, site.hosts[0], "vnet3")
    source.start_qemu()
    source.attach_qemu()
    session = subprocess.Popen([OVGATE, "connect", source.name, "7"], env=site.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    session.stdin.write(b"x")
    session.stdout.read(1)
    time.sleep(1)
    destination = copy.copy(source)
    destination.host = site.hosts[1]
    offer = source.host.run_agent_command("offer", source.vm_id, "--to", f"host-1={destination.host.tunnel_endpoint}").stdout
    uri = f"tcp:{destination.host.address}:4444"
    destination.start_qemu("-incoming", uri)
    destination.host.run_agent_command("prepare", "--pid", str(destination.qemu.pid), "--qmp", f"{destination.host.directory}/{source.name}-agent.qmp",
                                       "--tap", source.tap_name, "--mac", source.mac, input=offer)
    source.run_qmp("migrate", uri=uri)
    wait_until(lambda: '"running": true' in destination.run_qmp("query-status"), 60, "the end of the migration")
    if not IS_CONTROL:
        destination.run_qmp("stop")
    time.sleep(0.5)
    destination.run_qmp("quit")
    destination.qemu.wait()
    source.host.run_agent_command("withdraw", source.vm_id)
    source.run_qmp("cont")
    session.stdin.write(b"y")
    if select.select([session.stdout], [], [], 20)[0] and session.stdout.read(1) == b"y":
        return False, "the session continued on the source"
    log("source:", source.host.get_status_text())
    return True, f"no echo for 20 s after `cont`; {source.describe_listing()}; new session: {source.dial_echo()}"


run_scenario(check_withdrawal)
