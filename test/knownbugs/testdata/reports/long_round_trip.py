#!/usr/bin/env python3
"""A client opens a session over a lossless link with a round trip of 2.2 s.

CONTROL=1: the round trip is 0.2 s.
"""
import queue
from testbed import *

ONE_WAY_DELAY_S = 0.1 if IS_CONTROL else 1.1


def open_tap(namespace):
    with enter_namespace(namespace):
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(descriptor, 0x400454CA, struct.pack("16sH22x", b"uplink", 0x1002))  # TUNSETIFF with IFF_TAP and IFF_NO_PI
    return descriptor


def relay_frames(source, destination):
    """Delays every frame except those of ARP by ONE_WAY_DELAY_S."""
    frames = queue.SimpleQueue()

    def write_frames():
        while True:
            due_time, frame = frames.get()
            time.sleep(max(0, due_time - time.monotonic()))
            os.write(destination, frame)
    start_thread(write_frames)
    while frame := os.read(source, 1 << 16):
        if frame[12:14] == b"\x08\x06":
            os.write(destination, frame)
        else:
            frames.put((time.monotonic() + ONE_WAY_DELAY_S, frame))


def check_session(directory):
    site = Site(directory, host_count=1)
    site.start_nodes()
    site.create_vm("web")
    run_shell("ip netns add laptop")
    bridge_tap, laptop_tap = open_tap(None), open_tap("laptop")
    run_shell("ip link set uplink master br0 up; ip -n laptop address add 192.0.2.200/24 dev uplink; ip -n laptop link set uplink up")
    start_thread(relay_frames, bridge_tap, laptop_tap)
    start_thread(relay_frames, laptop_tap, bridge_tap)
    open_connection("192.0.2.11", 7443, "laptop").close()
    result = run_shell("ovgate connect web 7 --connect-timeout 20s", "laptop", check=False, input="x")
    if result.stdout == "x":
        return False, "the session returned its echo"
    return True, f"no session over a working link: {result.stderr.strip()}"


run_main(check_session)
