#!/usr/bin/env python3
"""A guest with SYN cookies echoes a line, closes, and forgets the socket. The client then ends its stream.

CONTROL=1 disables the cookies.
"""
import socket
import subprocess
from libvirt_site import IS_CONTROL, OVGATE, poll_until, run_scenario, wait_until

SERVER = f"""sysctl -w net.ipv4.tcp_syncookies={0 if IS_CONTROL else 2} net.ipv4.tcp_fin_timeout=2
nc -ll -p 9000 -e sh -c 'echo accept >> /accepts; head -n 1' < /dev/null > /dev/null 2>&1 &
until netstat -ltn | grep -q :9000; do sleep 0.1; done"""


def check_accept_count(site):
    domain = site.start_domain()
    domain.run_in_guest(SERVER)
    forward = subprocess.Popen([OVGATE, "forward", domain.name, "0:9000"], env=site.environment, stdout=subprocess.PIPE, text=True)
    connection = socket.create_connection(("127.0.0.1", int(forward.stdout.readline().rsplit(":", 1)[1])), 30)
    connection.send(b"request\n")
    assert connection.makefile().read() == "request\n", "the session returned no echo"
    wait_until(lambda: ":9000 " not in domain.run_in_guest("netstat -tn"), 30, "the end of FIN-WAIT-2")
    connection.shutdown(socket.SHUT_WR)
    has_bug = poll_until(lambda: domain.run_in_guest("cat /accepts").count("accept") > 1, 5)
    return has_bug, f"the server has {'' if has_bug else 'not '}accepted a second connection"


run_scenario(check_accept_count, host_count=1)
