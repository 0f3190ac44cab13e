#!/usr/bin/env python3
"""An Attach that is refused because the ID was deleted keeps reading the TAP device.

The hypervisor follows the error message: it imports the VM again, and attaches the new ID with the same descriptor.
CONTROL=1 omits the refused Attach.
"""
import sys
import time

sys.dont_write_bytecode = True
from host_api import *
from testbed import *


def check_attach(directory):
    site = Site(directory, host_count=1)
    site.start_nodes()
    deleted = site.import_vm("web-1", "10.1.0.5")
    run_shell("ovgate vm delete web-1; ip netns add web-1; sleep 1")
    with enter_namespace("web-1"):
        descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(descriptor, 0x400454CA, struct.pack("16sH22x", b"eth0", 0x5002))  # TUNSETIFF with IFF_TAP, IFF_NO_PI and IFF_VNET_HDR
    run_shell("ip link set lo up; ip address add 10.1.0.5/24 dev eth0; ip link set eth0 up; ip route add default dev eth0", "web-1")
    start_server("web-1", 7, echo_stream)
    if not IS_CONTROL:
        response = call_unchecked(site, "host-0", "Attach", {"vm": deleted, "device": {}}, descriptor)
        assert response.get("code") == "failed_precondition", f"Attach of a deleted ID returned {response}"
    call_unchecked(site, "host-0", "Attach", {"vm": site.import_vm("web-1", "10.1.0.5"), "device": {}}, descriptor)
    role = get_role(site, "host-0", deleted["id"])
    time.sleep(2)
    start_times = read_cpu_times()
    session = open_connection("127.0.0.1", start_forward("web-1", 7))
    durations, deadline = [], time.monotonic() + 20
    while len(durations) < 200 and None not in durations and time.monotonic() < deadline:
        durations.append(measure_echo(session, 15))
        time.sleep(0.01)
    slowest = float("inf") if None in durations else max(durations)
    return slowest > 2 or role == "running", f"the refused VM has role {role}; the slowest of {len(durations)} echoes to the new ID took {slowest:.2f} s ({format_idle_share(start_times)})"


run_main(check_attach)
