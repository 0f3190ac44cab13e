#!/usr/bin/env python3
"""The guest keeps a dead gateway's connection if the session was opened after `ovgated host offer`.

One idle session opens between the offer and QEMU's migration. Its gateway is killed right before the migration
completes. The other gateway, both agents and the control node stay up. CONTROL=1 opens the session before the offer.
"""
import copy
import json
import os
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from libvirt_site import IS_CONTROL, OVGATE, QEMUGuest, end_process, log, poll_until, run_scenario, wait_until


def open_idle_session(site, guest):
    session = subprocess.Popen([OVGATE, "connect", guest.name, "7"], env=site.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    session.stdin.write(b"x")
    session.stdout.read(1)
    time.sleep(1)  # The delayed ACKs arrive.
    return session


def list_guest_connections(site, guest):
    output = site.run_ovgate("connect", guest.name, "23", input="netstat -tn\n").stdout
    return [" ".join(line.split()[3:]) for line in output.splitlines() if f"{guest.address}:7 " in line and "ESTABLISHED" in line]


def check_reset(site):
    source = QEMUGuest(site, 1, site.hosts[0], "vnet3")
    source.start_qemu()
    source.attach_qemu()
    destination = copy.copy(source)
    destination.host = site.hosts[1]
    session = open_idle_session(site, source) if IS_CONTROL else None
    offer = source.host.run_agent_command("offer", source.vm_id, "--to", f"host-1={destination.host.tunnel_endpoint}").stdout
    uri = f"tcp:{destination.host.address}:4444"
    destination.start_qemu("-incoming", uri)
    destination.host.run_agent_command("prepare", "--pid", str(destination.qemu.pid), "--qmp", f"{destination.host.directory}/{source.name}-agent.qmp",
                                       "--tap", source.tap_name, "--mac", source.mac, input=offer)
    session = session or open_idle_session(site, source)
    gateway_name = json.loads(site.run_ovgate("session", "list", "--output", "json").stdout)[0]["gateway"]
    source.run_qmp("migrate", uri=uri)
    end_process(site.gateways[int(gateway_name[-1])])
    killed_at = time.monotonic()
    wait_until(lambda: '"running": true' in destination.run_qmp("query-status"), 60, "the end of the migration")
    log(f"the guest runs on host-1, {time.monotonic() - killed_at:.1f} s after the kill of {gateway_name}; client's exit status: {session.wait()}")
    source.run_qmp("quit")
    timeout_s = int(os.environ.get("TIMEOUT_S", 40))
    time.sleep(5)
    if poll_until(lambda: not list_guest_connections(site, source) or time.sleep(2), timeout_s):
        return False, f"the guest's connection was reset within {time.monotonic() - killed_at:.1f} s of the kill"
    return True, f"{time.monotonic() - killed_at:.0f} s after the kill, the guest still has {list_guest_connections(site, source)}"


run_scenario(check_reset)
