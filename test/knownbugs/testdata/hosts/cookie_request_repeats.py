#!/usr/bin/env python3
"""A guest with SYN cookies reads a request whose ACK is lost, and aborts while its agent is down.

CONTROL=1 keeps the agent running.
"""
import time
from libvirt_site import IS_CONTROL, run_scenario, wait_until

# The server leaves the request's newline unread, so its exit sends a RST.
SERVER = """echo 2 > /proc/sys/net/ipv4/tcp_syncookies
nc -ll -p 9000 -e sh -c 'dd bs=1 count=7 >> /requests; sleep 3' < /dev/null > /dev/null 2>&1 &
until netstat -ltn | grep -q :9000; do sleep 0.1; done"""


def check_request_count(site):
    domain, host = site.start_domain(), site.hosts[0]
    domain.run_in_guest(SERVER)
    session = domain.open_session(9000)
    wait_until(lambda: "requests" in domain.run_in_guest("ls /"), 20, "the server's accept")
    host.run("nft", "table ip cut { chain output { type filter hook output priority 0; ip protocol udp drop; }; }")
    session.stdin.write(b"request\n")
    time.sleep(1)
    if not IS_CONTROL:
        host.stop_agent()
    time.sleep(4)
    host.run("nft", "delete table ip cut")
    if not IS_CONTROL:
        host.start_agent()
    session.wait(60)
    domain.wait_for_guest()
    request_count = domain.run_in_guest("cat /requests").count("request")
    return request_count > 1, f"the server read one request {request_count} times"


run_scenario(check_request_count, host_count=1)
