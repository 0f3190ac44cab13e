#!/usr/bin/env python3
"""A Prepare that has timed out takes effect after the Cancel that succeeded, and blocks wait-reboot-safe.

The destination's agent is frozen for 0.6 s. With CALL=Resume, the agent restarts after Prepare, and the call that
times out is Resume. CONTROL=1 waits for the response to Prepare before it calls Cancel, or omits the restart.
"""
import sys
import time

sys.dont_write_bytecode = True
from host_api import *
from testbed import *


def check_cancel(directory):
    method = os.environ.get("CALL", "Prepare")
    site = Site(directory)
    site.start_nodes()
    site.create_vm("web-1")
    vm = site.vms["web-1"]
    for attempt in range(1, 9):
        offer = site.call_host("host-0", "Offer", {"vmId": vm["id"]})
        request, descriptor = {"offer": offer["offer"]}, None
        if method == "Resume":
            prepared = site.call_host("host-1", "Prepare", request)
            if not IS_CONTROL:
                site.restart_node("host-1")
            paused = site.call_host("host-0", "Pause", {"vmId": vm["id"], "destination": prepared["destination"]})
            run_shell(f"ip tuntap add tap{attempt} mode tap vnet_hdr", "host-1")
            request = {"handoff": paused["handoff"], "device": {"name": f"tap{attempt}"}}
        freeze_node(site, "host-1")
        late_call = send_request(site, "host-1", method, request, descriptor)
        time.sleep(0.5)
        if IS_CONTROL and method == "Prepare":
            unfreeze_node(site, "host-1")
            read_response(late_call)
        late_call.close()
        cancel_call = send_request(site, "host-1", "Cancel", {"vmId": vm["id"], "expectedEpoch": offer["epoch"]})
        time.sleep(0.1)
        unfreeze_node(site, "host-1")
        if "code" in (response := read_response(cancel_call)):
            return False, f"Cancel was refused: {response}"
        if method == "Resume":
            time.sleep(0.2)
            call_unchecked(site, "host-0", "Abort", {"handoff": paused["handoff"], "device": {}}, vm["descriptor"])
        time.sleep(0.5)
        if (role := get_role(site, "host-1", vm["id"])) != "none":
            break
    result = run_shell(f"ovgate host wait-reboot-safe host-1 --timeout {os.environ.get('TIMEOUT_S', '10')}s", check=False)
    print(result.stdout, result.stderr, run_shell("ovgate status", check=False).stdout)
    role = get_role(site, "host-1", vm["id"])
    retry = call_unchecked(site, "host-1", "Prepare", {"offer": site.call_host("host-0", "Offer", {"vmId": vm["id"]})["offer"]})
    return role != "none", (f"after a successful Cancel (attempt {attempt}) the destination has role {role}, wait-reboot-safe exited with "
                            f"{result.returncode}, and the next Prepare returned {retry.get('code', 'success')}")


run_main(check_cancel)
