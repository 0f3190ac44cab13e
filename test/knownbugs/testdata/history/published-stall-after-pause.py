#!/usr/bin/env python3
"""A published session that keeps writing during a migration must continue within 2 s of the resume.

Ordinary TCP clients write 50 to 100 kB/s in small messages to an echo service, with a blackout of
BLACKOUT_SECONDS and no fault. The test has its own network namespace, whose loopback device has an MTU of LOOPBACK_MTU.
CONTROL=1 sends the same traffic through `ovgate forward`.
"""
import os, sys
sys.dont_write_bytecode = True
if not os.environ.get("HAS_OWN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], dict(os.environ, HAS_OWN_NAMESPACE="1"))
import socket
import subprocess
import threading
from simcluster import *

# Each client's message size in bytes, and its interval in seconds.
WRITE_PATTERNS = [(330, 0.005), (400, 0.005), (500, 0.005), (500, 0.01), (900, 0.01), (1000, 0.01), (1000, 0.02), (3000, 0.05)]
BLACKOUT_SECONDS = float(os.environ.get("BLACKOUT_SECONDS", 5.5))


class EchoClient:
    def __init__(self, endpoint, message_size, interval):
        self.message_size, self.interval = message_size, interval
        self.socket = socket.create_connection(endpoint)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, int(os.environ.get("TCP_NODELAY", 1)))
        self.received_count = 0
        for function in (self.send_messages, self.receive_echoes):
            threading.Thread(target=self.run_until_reset, args=(function,), daemon=True).start()

    def run_until_reset(self, function):
        try:
            function()
        except ConnectionError:
            pass

    def send_messages(self):
        while True:
            self.socket.sendall(bytes(self.message_size))
            time.sleep(self.interval)

    def receive_echoes(self):
        while data := self.socket.recv(1 << 20):
            self.received_count += len(data)

    def describe_sockets(self):
        port = self.socket.getsockname()[1]
        output = subprocess.run(["ss", "-tniomOH", f"sport = {port} or dport = {port}"], capture_output=True, text=True).stdout
        prefixes = ("127.", "timer", "skmem", "rto", "backoff", "snd_wnd", "notsent", "unacked")
        return "\n         ".join(" ".join(field for field in line.split() if field.startswith(prefixes)) for line in output.splitlines())


def test_stall(cluster):
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", os.environ.get("LOOPBACK_MTU", "1500")], check=True)
    # The default of current kernels, which selects a window scale of 10.
    subprocess.run(["sysctl", "-qw", "net.ipv4.tcp_rmem=4096 131072 33554432"], check=True)
    cluster.run_sim("up", "--detach", "--publish", "--gateways", 2, "--controls", 1)
    cluster.run_sim("vm", "create", "web")
    endpoint = (cluster.get_gateway("gateway-0")["public_address"], cluster.publish_service("web", 7))
    if IS_CONTROL:
        endpoint = ("127.0.0.1", 7007)
        cluster.start_program("ovgate", "forward", "web", "7007:7", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(1)
    clients = [EchoClient(endpoint, *pattern) for pattern in WRITE_PATTERNS]
    time.sleep(2)
    cluster.run_sim("vm", "migrate", "web", "--blackout", f"{BLACKOUT_SECONDS}s")
    resume_time, has_description = time.monotonic(), False
    progress = {client: (client.received_count, resume_time) for client in clients}
    longest_gaps = dict.fromkeys(clients, 0)
    while (now := time.monotonic()) < resume_time + BLACKOUT_SECONDS + 2:
        for client, (count, progress_time) in progress.items():
            longest_gaps[client] = max(longest_gaps[client], now - progress_time)
            if client.received_count != count:
                progress[client] = (client.received_count, now)
            elif now - progress_time > 1.5 and not has_description:
                has_description = True
                log_step(client.describe_sockets())
        time.sleep(0.01)
    gaps = [round(gap, 2) for gap in longest_gaps.values()]
    return max(gaps) > 2, f"seconds without a byte after a blackout of {BLACKOUT_SECONDS} s had ended: {gaps}"


run_test(test_stall)
