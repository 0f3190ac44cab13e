#!/usr/bin/env python3
"""Attach returns success for a TAP device that the agent does not use or cannot use, and the VM is unreachable.

CASE=replaced (the default): the guest's interface is replugged, and the hypervisor attaches the new descriptor.
CASE=flags: the descriptor lacks IFF_NO_PI, which the agent means to refuse. A refusal passes.
CONTROL=1 restarts the agent before the second Attach, or sets IFF_NO_PI.
"""
import sys
import time

sys.dont_write_bytecode = True
from host_api import *
from testbed import *


def create_device(flags):
    with enter_namespace("web-1"):
        descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(descriptor, 0x400454CA, struct.pack("16sH22x", b"eth0", flags))  # TUNSETIFF
    run_shell("ip link set lo up; ip address add 10.1.0.5/24 dev eth0; ip link set eth0 up; ip route add default dev eth0", "web-1")
    return descriptor


def check_attach(directory):
    site = Site(directory, host_count=1)
    site.start_nodes()
    if os.environ.get("CASE") == "flags":
        identity = site.import_vm("web-1", "10.1.0.5")
        run_shell("ip netns add web-1")
        start_server("web-1", 7, echo_stream)
        descriptor = create_device(0x5002 if IS_CONTROL else 0x4002)
    else:
        site.create_vm("web-1")
        identity = {key: site.vms["web-1"][key] for key in ("id", "vni", "address")}
        run_shell("ip link delete eth0", "web-1")
        descriptor = create_device(0x5002)
        if IS_CONTROL:
            site.restart_node("host-0")
    if "code" in call_unchecked(site, "host-0", "Attach", {"vm": identity, "epoch": 1, "device": {}}, descriptor):
        return False, "Attach was refused"
    time.sleep(2)
    result = run_shell("(sleep 1; printf x) | ovgate connect web-1 7", check=False)
    return result.stdout != "x", f"Attach succeeded, the role is {get_role(site, 'host-0', identity['id'])}, and connect printed: {(result.stdout or result.stderr).strip()}"


run_main(check_attach)
