#!/usr/bin/env python3
"""A Pause that closely follows `ovgate vm place` on the VM's own host succeeds with a handoff of epoch 0.

Resume and Abort both refuse that handoff. It is a race, so the script repeats for up to 40 s. CONTROL=1 omits `vm place`.
"""
import sys
import time

sys.dont_write_bytecode = True
from host_api import *
from testbed import *


def check_handoff(directory):
    site = Site(directory, gateway_count=3)
    site.start_nodes()
    site.create_vm("web-1")
    vm = site.vms["web-1"]
    session = open_connection("127.0.0.1", start_forward("web-1", 7))
    check_echo(session)
    deadline, attempt_count = time.monotonic() + 40, 0
    while time.monotonic() < deadline:
        attempt_count += 1
        offer = site.call_host("host-0", "Offer", {"vmId": vm["id"]})
        prepared = site.call_host("host-1", "Prepare", {"offer": offer["offer"]})
        run_shell("sleep 0.03" if IS_CONTROL else "ovgate vm place web-1 --host host-0")
        paused = site.call_host("host-0", "Pause", {"vmId": vm["id"], "destination": prepared["destination"]})
        request = {"handoff": paused["handoff"], "device": {}}
        if "epoch" not in paused:
            codes = [call_unchecked(site, host, method, request, vm["descriptor"]).get("code") for host, method in (("host-1", "Resume"), ("host-0", "Abort"))]
            return True, f"Pause {attempt_count} succeeded with epoch 0; Resume and Abort returned {codes}; the session's echo took {measure_echo(session, 5) or 'over 5'} s"
        site.call_host("host-0", "Abort", request, vm["descriptor"])
        site.call_host("host-1", "Cancel", {"vmId": vm["id"]})
        time.sleep(0.03)
    return False, f"all {attempt_count} handoffs were valid"


run_main(check_handoff)
