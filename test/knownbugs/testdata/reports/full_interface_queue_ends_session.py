#!/usr/bin/env python3
"""A gateway's interface queue drops a published session's segments for 15 s, which is far below the client timeout.

CONTROL=1 drops them on the link instead.
"""
from testbed import *


def check_session(directory):
    site = Site(directory, host_count=1)
    site.start_published_nodes()
    site.create_vm("web")
    site.add_machine("laptop", "192.0.2.200")
    is_dropping = threading.Event()

    def send_bytes(connection):
        connection.sendall(b"x")
        is_dropping.wait()
        connection.sendall(b"y")
    start_server("web", 9000, send_bytes)
    connection = open_connection("192.0.2.121", site.publish_port("web", 9000), "laptop")
    assert connection.recv(1) == b"x", "the session has no first byte"
    device, namespace = ("laptop", None) if IS_CONTROL else ("eth0", "gateway-0")
    run_shell(f"""tc qdisc add dev {device} root handle 1: htb; tc class add dev {device} parent 1: classid 1:1 htb rate 1mbit
        tc qdisc add dev {device} parent 1:1 pfifo limit 0; tc filter add dev {device} parent 1: u32 match ip dst 192.0.2.200 flowid 1:1""", namespace)
    is_dropping.set()
    time.sleep(15)
    run_shell(f"tc qdisc del dev {device} root", namespace)
    connection.shutdown(socket.SHUT_WR)  # The FIN draws a RST from a gateway that has closed its socket.
    result = read_to_end(connection)
    return result != (b"y", "EOF"), f"the session ended with {result[1]} after {len(result[0])} further bytes"


run_main(check_session)
