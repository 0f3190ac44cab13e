#!/usr/bin/env python3
"""The agent of a domain's destination is killed before its slow disk has the arrival, and the domain is destroyed before the agent returns.

CONTROL=1 does not delay fsync.
"""
import signal
import time

from libvirt_site import IS_CONTROL, EchoSession, SetupError, poll_until, run_scenario


def check_stop(site):
    domain, destination = site.start_domain(), site.hosts[1]
    session = EchoSession(domain)
    if not IS_CONTROL:
        site.start_daemon("strace", "strace", "-f", "-p", str(destination.agent.pid), "-e", "signal=none", "-e", "trace=fsync", "-e", "inject=fsync:delay_enter=3s")
        time.sleep(1)
    domain.migrate(destination, "--live", "--persistent", "--undefinesource")
    if not session.wait_for_echo(60):
        raise SetupError(f"no echo after the migration: {session.describe_state()}")
    time.sleep(0.3)
    destination.stop_agent(signal.SIGKILL)
    domain.run_virsh("destroy")
    destination.start_agent()
    if poll_until(lambda: domain.get_state() == "stopped", 15):
        return False, "the VM is stopped"
    return True, f"15 s after the domain's end, the VM is not stopped: {domain.describe_listing()}"


run_scenario(check_stop)
