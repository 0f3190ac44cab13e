#!/usr/bin/env python3
"""From Linux 6.15 on, the gateway's retransmissions to a client are at most 2 s apart.

A client only reads from a guest that sends a line every 100 ms. Its network drops everything for 30 s, inside the
test's own network namespace. CONTROL=1 uses `ovgate connect` instead of the published port.
"""
import os, sys
sys.dont_write_bytecode = True
if not os.environ.get("HAS_OWN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], dict(os.environ, HAS_OWN_NAMESPACE="1"))
import socket
import subprocess
from simcluster import *

SERVER_SOURCE = '''
import socket, threading, time
def send_lines(connection):
    while True:
        connection.sendall(b"line\\n")
        time.sleep(0.1)
listener = socket.create_server(("", 80))
while True:
    threading.Thread(target=send_lines, args=(listener.accept()[0],)).start()
'''
OUTAGE_SECONDS = 30


def test_recovery(cluster):
    if not os.path.exists("/proc/sys/net/ipv4/tcp_rto_max_ms"):
        raise RuntimeError("the kernel is older than Linux 6.15")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster.run_sim("up", "--detach", "--publish", "--gateways", 2, "--controls", 1)
    cluster.run_sim("vm", "create", "web", "--kind", "linux")
    cluster.start_program("ovgate-sim", "vm", "exec", "web", "--", sys.executable, "-c", SERVER_SOURCE, stderr=subprocess.DEVNULL)
    gateway = cluster.get_gateway("gateway-0")
    port = cluster.publish_service("web", 80)
    if IS_CONTROL:
        stream = cluster.start_program("ovgate", "connect", "web", 80, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout
        port = gateway["client_endpoint"].split(":")[1]
    else:
        stream = socket.create_connection((gateway["public_address"], port))
    time.sleep(1)
    rules = f"table ip outage {{ chain input {{ type filter hook input priority 0; th sport {port} ip daddr 127.0.0.1 drop; th dport {port} ip saddr 127.0.0.1 drop; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    time.sleep(OUTAGE_SECONDS)
    os.read(stream.fileno(), 1 << 16)
    subprocess.run(["nft", "delete", "table", "ip", "outage"], check=True)
    return_time = time.monotonic()
    if not os.read(stream.fileno(), 1 << 16):
        return True, "the session ended"
    delay = time.monotonic() - return_time
    return delay > 2.5, f"the first byte arrived {delay:.1f} s after an outage of {OUTAGE_SECONDS} s had ended"


run_test(test_recovery)
