#!/usr/bin/env python3
"""A session of 300 kB/s must not fall over 2 s behind on a lossless network with jitter.

KIND is netstack or linux. For linux, DIRECTION is echo, upload or download. NETWORK holds the flags of `fault network`.
CONTROL=1 uses a constant delay of 60 ms.
"""
import os, sys
sys.dont_write_bytecode = True
import subprocess
import threading
from simcluster import *

SERVER_SOURCE = '''
import socket, struct, sys, threading
def serve_requests(connection):
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    reader = connection.makefile("rb")
    while header := reader.read(8):
        request_size, reply_size = struct.unpack("!II", header)
        reader.read(request_size)
        connection.sendall(bytes(reply_size))
listener = socket.create_server(("", 7))
listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, sys.argv[1].encode())
while True:
    threading.Thread(target=serve_requests, args=(listener.accept()[0],)).start()
'''
MESSAGE_SIZE, INTERVAL = int(os.environ.get("MESSAGE_SIZE", 60000)), 0.2
DURATION, SESSION_COUNT = int(os.environ.get("DURATION", 20)), int(os.environ.get("SESSION_COUNT", 4))


def run_requests(process, request_size, reply_size, latencies):
    start_time, message_count = time.monotonic(), int(DURATION / INTERVAL)

    def send_requests():
        for index in range(message_count):
            time.sleep(max(0, start_time + index * INTERVAL - time.monotonic()))
            try:
                process.stdin.write(request_size.to_bytes(4, "big") + reply_size.to_bytes(4, "big") + bytes(request_size))
                process.stdin.flush()
            except BrokenPipeError:
                return

    threading.Thread(target=send_requests, daemon=True).start()
    for index in range(message_count):
        if len(process.stdout.read(reply_size)) == reply_size:
            latencies.append((time.monotonic() - start_time - index * INTERVAL, index * INTERVAL))


def test_jitter(cluster):
    kind, direction = os.environ.get("KIND", "netstack"), os.environ.get("DIRECTION", "echo")
    cluster.run_sim("up", "--detach", "--gateways", 1, "--controls", 1)
    cluster.run_sim("vm", "create", "web", "--kind", kind)
    sizes = {"upload": (MESSAGE_SIZE, 8), "download": (0, MESSAGE_SIZE), "echo": (MESSAGE_SIZE, MESSAGE_SIZE + 8)}[direction if kind == "linux" else "echo"]
    if kind == "linux":
        cluster.start_program("ovgate-sim", "vm", "exec", "web", "--", sys.executable, "-c", SERVER_SOURCE, os.environ.get("CONGESTION_CONTROL", "cubic"), stderr=subprocess.DEVNULL)
        time.sleep(1)
    cluster.run_sim("fault", "network", *("--delay 60ms" if IS_CONTROL else os.environ.get("NETWORK", "--delay 40ms --jitter 40ms")).split())
    latencies, threads = [], []
    for _ in range(SESSION_COUNT):
        process = cluster.start_program("ovgate", "connect", "web", 7, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        threads.append(threading.Thread(target=run_requests, args=(process, *sizes, latencies), daemon=True))
    time.sleep(1)
    for thread in threads:
        thread.start()
    time.sleep(DURATION / 2)
    cluster.run_sim("vm", "migrate", "web")
    time.sleep(DURATION / 2 - 1)
    if os.environ.get("VERBOSE"):
        for row in cluster.list_objects("session"):
            log_step(f"{row['to_guest']} {row['to_client']}")
        if kind == "linux":
            log_step(cluster.run_sim("vm", "exec", "web", "--", "ss", "-tni"))
    wait_until(lambda: not any(thread.is_alive() for thread in threads), 30)
    missing_count = SESSION_COUNT * int(DURATION / INTERVAL) - len(latencies)
    before, after = (max([latency for latency, offset in latencies if (offset >= DURATION / 2) == is_after], default=0) for is_after in (False, True))
    return missing_count > 0 or after > 2.1, f"{direction}: replies were up to {before:.1f} s late before the migration and {after:.1f} s after it; {missing_count} had not arrived 30 s after the last request"


run_test(test_jitter)
