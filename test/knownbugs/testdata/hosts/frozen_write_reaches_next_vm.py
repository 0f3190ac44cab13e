#!/usr/bin/env python3
"""An agent is frozen at the entry of a write. The guest's QEMU exits, and the orchestrator gives its TAP descriptor to the next VM.

CONTROL=1 freezes the agent outside a write.
"""
import fcntl
import os
import pathlib
import signal
import struct
from libvirt_site import IS_CONTROL, QEMUGuest, end_process, run_scenario, wait_until

PAYLOAD = b"bytes of the first tenant"


def check_isolation(site):
    host, directory = site.hosts[0], pathlib.Path(site.directory)
    site.run("ip", "tuntap", "add", "vnet3", "mode", "tap")
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, 0x400454CA, struct.pack("16sH22x", b"vnet3", 0x5002))  # TUNSETIFF with IFF_TAP, IFF_NO_PI and IFF_VNET_HDR
    site.run("ip", "link", "set", "vnet3", "netns", str(host.holder.pid))
    site.run_ovgate("tenant", "create", "other")
    site.run_ovgate("overlay", "create", "private", "--tenant", "other", "--cidr", "10.1.0.0/24")
    first, second = QEMUGuest(site, 1, host, "vnet3"), QEMUGuest(site, 2, host, "vnet3", "other", "private")
    first.start_qemu(descriptor=descriptor)
    first.attach_qemu()
    session = first.open_session(7)
    session.stdin.write(b"x")
    assert session.stdout.read(1) == b"x", "the session returned no echo"
    host.agent.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        session.stdin.write(PAYLOAD)
        tracer = site.start_daemon("strace", "strace", "-f", "-p", str(host.agent.pid), "-P", "/dev/net/tun", "-s", "200",
                                   "-e", "trace=writev", "-e", "inject=writev:delay_enter=600s")
        wait_until(lambda: "stopped by" in (directory / "strace.log").read_text(), 20, "strace's attachment")
        host.agent.send_signal(signal.SIGCONT)
        wait_until(lambda: "writev(" in (directory / "strace.log").read_text(), 20, "the agent's write")
        host.agent.send_signal(signal.SIGSTOP)
    end_process(first.qemu)
    second.start_qemu("-object", "filter-dump,id=dump,netdev=net0,file=second.pcap", descriptor=descriptor)
    if IS_CONTROL:
        session.stdin.write(PAYLOAD)
    else:
        end_process(tracer)
    host.agent.send_signal(signal.SIGCONT)
    second.attach_qemu()  # QEMU reads the device's queue only once the guest's driver runs.
    has_payload = PAYLOAD in (directory / "second.pcap").read_bytes()
    return has_payload, f"another tenant's VM has {'' if has_payload else 'not '}received the session's payload"


run_scenario(check_isolation, host_count=1)
