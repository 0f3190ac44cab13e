#!/usr/bin/env python3
"""A domain that is sending on a session migrates to a host on which no agent has run since its boot.

A further port of that bridge stands for another VM. CONTROL=1 keeps the bridge and the ruleset that the agent has seen.
"""
import socket
import subprocess
import threading
from libvirt_site import IS_CONTROL, OVGATE, SetupError, run_scenario

MARKER = b"session-payload"


def capture_frames(capture, has_leaked):
    while MARKER not in capture.recv(1 << 17):
        pass
    has_leaked.set()


def check_flooding(site):
    domain, destination, has_leaked = site.start_domain(), site.hosts[1], threading.Event()
    destination.stop_agent()
    if not IS_CONTROL:
        destination.run("sh", "-ec", "nft flush ruleset; ip link delete br0; ip link add br0 up type bridge")
    site.run("ip", "link", "add", "neighbor", "up", "type", "veth", "peer", "name", "neighbor", "netns", str(destination.holder.pid))
    destination.run("ip", "link", "set", "neighbor", "master", "br0", "up")
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    capture.bind(("neighbor", 3))  # ETH_P_ALL
    threading.Thread(target=capture_frames, args=(capture, has_leaked), daemon=True).start()
    client = subprocess.Popen([OVGATE, "connect", domain.name, "23"], env=site.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    client.stdin.write(b"while echo %s; do read -t 0.1; done\n" % MARKER)
    if MARKER not in client.stdout.readline():
        raise SetupError("the guest does not send the marker")
    domain.migrate(destination, "--live")
    if has_leaked.wait(10):
        return True, "another port of the bridge received the session's payload"
    return False, "no other port received the session's payload"


run_scenario(check_flooding)
