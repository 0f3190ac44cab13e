#!/usr/bin/env -S python3 -B
"""Sessions must continue within 2 s of a resume (P1), also with 3% loss and a CUBIC guest without D-SACK.

Each session carries about 800 kB/s in both directions. With CONTROL=1, the guest keeps net.ipv4.tcp_dsack=1."""
import contextlib, os, threading, time
from testbed import *

SESSION_COUNT = int(os.environ.get("SESSION_COUNT", 8))
GUEST = """
import random, socket, threading, time
listener = socket.create_server(("", 7))
listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
print("listening")
def write_zeros(connection):
    while True:
        connection.sendall(bytes(random.randint(1, 160000)))
        time.sleep(0.1)
def discard_input(connection):
    while connection.recv(1 << 20):
        pass
while True:
    connection = listener.accept()[0]
    for target in (write_zeros, discard_input):
        threading.Thread(target=target, args=(connection,), daemon=True).start()
"""


def test_stall(cluster):
    cluster.start_cluster("--controls=1", "--gateways=1", "--hosts=2")
    cluster.start_guest("web", GUEST)
    cluster.run_sim("vm", "exec", "web", "--", "sh", "-c", f"echo {int(IS_CONTROL)} >/proc/sys/net/ipv4/tcp_dsack")
    read_times = [0] * SESSION_COUNT
    def write_zeros(client):
        with contextlib.suppress(BrokenPipeError):
            while True:
                client.stdin.write(bytes(65536))
                time.sleep(0.08)
    def read_output(client, index):
        while client.stdout.read(1 << 20):
            read_times[index] = time.monotonic()
    for index in range(SESSION_COUNT):
        client = cluster.start_connect("web", 7)
        threading.Thread(target=write_zeros, args=(client,), daemon=True).start()
        threading.Thread(target=read_output, args=(client, index), daemon=True).start()
    assert wait_until(lambda: all(read_times), 20), "a session has not opened"
    cluster.run_sim("fault", "network", "--delay", "2ms", "--loss", os.environ.get("LOSS", "0.03"))
    stalls = []
    for _ in range(int(os.environ.get("MIGRATION_COUNT", 30))):
        time.sleep(0.5)
        cluster.run_sim("vm", "migrate", "web", "--blackout", "1s")
        resume_time, longest_gap = time.monotonic(), 0
        while (gap := time.monotonic() - max(resume_time, min(read_times))) > 0.3 or time.monotonic() - resume_time < 0.6:
            assert gap < 60, "a session has stalled for 60 s"
            longest_gap = max(longest_gap, gap)
            time.sleep(0.02)
        stalls.append(round(longest_gap, 1))
        if sum(stall > 2 for stall in stalls) == 3:
            break
    log_step(f"the longest stall after each resume: {stalls} s")
    return max(stalls) > 2, f"{sum(stall > 2 for stall in stalls)} of {len(stalls)} migrations stalled a session for over 2 s; the longest stall was {max(stalls)} s"


run_test(test_stall)
