#!/usr/bin/env python3
"""A domain starts and ends before the control plane's answer to its report arrives.

The control node is frozen for about 1 s. With FREEZE=0 nothing is frozen, and `virsh "start; destroy"` is tried up to
40 times. CONTROL=1 waits for the attachment before the destroy.
"""
import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from libvirt_site import IS_CONTROL, log, poll_until, run_scenario, wait_until


def check_short_run(site):
    domain = site.start_domain()
    domain.run_virsh("destroy")
    wait_until(lambda: domain.get_state() == "stopped", 10, "the state stopped")
    if os.environ.get("FREEZE") == "0":
        for attempt in range(40):
            domain.host.run_virsh(f"start {domain.name}; destroy {domain.name}")
            time.sleep(0.5)
            if not poll_until(lambda: domain.get_state() == "stopped", 3):
                log("not stopped in attempt", attempt + 1)
                break
    else:
        site.control.send_signal(signal.SIGSTOP)
        frozen_at = time.monotonic()
        domain.run_virsh("start")
        time.sleep(0.2)
        if IS_CONTROL:
            site.control.send_signal(signal.SIGCONT)
            wait_until(lambda: "running" in domain.host.list_roles(), 20, "the attachment")
        domain.run_virsh("destroy")
        site.control.send_signal(signal.SIGCONT)
        log(f"the control node was frozen for at most {time.monotonic() - frozen_at:.1f} s")
    time.sleep(3)
    timeout_s = int(os.environ.get("TIMEOUT_S", 30))
    if poll_until(lambda: domain.get_state() == "stopped", timeout_s):
        return False, f"the VM is stopped; new session: {domain.dial_echo()}"
    log("wait-reboot-safe:", site.run_ovgate("host", "wait-reboot-safe", "host-0", "--timeout", "0s", check=False).stderr.strip())
    state = domain.run_virsh("domstate", "--reason").stdout.strip()
    return True, f"{timeout_s} s after libvirt's '{state}': {domain.describe_listing()}; new session: {domain.dial_echo(45)}"


run_scenario(check_short_run)
