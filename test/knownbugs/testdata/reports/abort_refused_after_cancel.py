#!/usr/bin/env python3
"""The source refuses Abort although the destination has discarded its copy and its Cancel has succeeded.

The destination's agent is killed after Resume, before the guest runs there. The source has learned of that Resume,
because a gateway started meanwhile (TRIGGER=gateway, the default), because the control node was frozen during
Pause and Resume (TRIGGER=control), or because the source's link was down then (TRIGGER=link). CONTROL=1 has none of these.
"""
import sys
import time

sys.dont_write_bytecode = True
from host_api import *
from testbed import *


def check_abort(directory):
    trigger = None if IS_CONTROL else os.environ.get("TRIGGER", "gateway")
    site = Site(directory, gateway_count=3)
    site.start_nodes()
    site.create_vm("web-1")
    vm = site.vms["web-1"]
    session = open_connection("127.0.0.1", start_forward("web-1", 7))
    check_echo(session)
    used_gateways = {record["gateway"] for record in list_resources("session")}
    offer = site.call_host("host-0", "Offer", {"vmId": vm["id"]})
    prepared = site.call_host("host-1", "Prepare", {"offer": offer["offer"]})
    if trigger == "control":
        freeze_node(site, "control-0")
    if trigger == "link":
        run_shell("ip link set host-0 nomaster")
    paused = site.call_host("host-0", "Pause", {"vmId": vm["id"], "destination": prepared["destination"]})
    time.sleep(0.1)
    site.call_host("host-1", "Resume", {"handoff": paused["handoff"], "device": {}}, vm["descriptor"])
    time.sleep(0.1)
    if trigger == "control":
        unfreeze_node(site, "control-0")
    if trigger == "link":
        run_shell("ip link set host-0 master br0")
    kill_node(site, "host-1")
    if trigger == "gateway":
        site.restart_node(next(name for name in site.gateways if name not in used_gateways))
    time.sleep(3)
    site.start_node("host-1")
    site.wait_until_ready("host-1")
    site.call_host("host-1", "Cancel", {"vmId": vm["id"], "expectedEpoch": offer["epoch"]})
    print("Cancel succeeded; the source's role is", get_role(site, "host-0", vm["id"]))
    response = call_unchecked(site, "host-0", "Abort", {"handoff": paused["handoff"], "device": {}}, vm["descriptor"])
    duration = measure_echo(session, 10)
    return "code" in response or duration is None, f"Abort after a successful Cancel returned {response.get('code', 'success')}; the session's echo took {duration or 'over 10'} s"


run_main(check_abort)
