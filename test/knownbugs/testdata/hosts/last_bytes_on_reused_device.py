#!/usr/bin/env python3
"""While the agent is frozen, a guest sends its last line, its QEMU exits, and another opens the persistent TAP device.

CONTROL=1 starts no other QEMU.
"""
import select
import signal
from libvirt_site import IS_CONTROL, QEMUGuest, SetupError, run_scenario


def check_last_line(site):
    host = site.hosts[0]
    host.run("ip", "tuntap", "add", "vnet3", "mode", "tap")
    guest = QEMUGuest(site, 1, host, "vnet3")
    guest.start_qemu()
    guest.attach_qemu()
    shell = guest.open_session(23)
    shell.stdin.write(b"echo first; sleep 4; echo last; sleep 1; poweroff -f\n")
    # The timeout lets the acknowledgment of the first line reach the guest.
    if shell.stdout.readline() != b"first\n" or select.select([shell.stdout], [], [], 1)[0]:
        raise SetupError("expected only the first line")
    host.agent.send_signal(signal.SIGSTOP)
    guest.qemu.wait(60)
    if not IS_CONTROL:
        guest.start_qemu("-S")
    host.agent.send_signal(signal.SIGCONT)
    if select.select([shell.stdout], [], [], 5)[0] and shell.stdout.readline() == b"last\n":
        return False, "the last line has arrived"
    return True, "the guest's last line is lost"


run_scenario(check_last_line, host_count=1)
