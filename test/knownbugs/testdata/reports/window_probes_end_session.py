#!/usr/bin/env python3
"""`forward` gets a byte while its machine has no route, for far less than the client timeout.

That machine's tcp_retries2 is 4 instead of 15, which shortens the kernel's limit from 15 min to seconds. CONTROL=1 keeps 15.
"""
from testbed import *


def check_session(directory):
    site = Site(directory, host_count=1)
    site.start_nodes()
    site.create_vm("web")
    site.add_machine("laptop", "192.0.2.200")
    if not IS_CONTROL:
        run_shell("sysctl -w net.ipv4.tcp_retries2=4", "laptop")
    start_server("web", 9000, echo_stream)
    connection = open_connection("127.0.0.1", start_forward("web", 9000, "laptop"), "laptop")
    connection.sendall(b"x")
    assert connection.recv(1) == b"x", "the session has no first byte"
    run_shell("ip link set eth0 down", "laptop")
    connection.sendall(b"y")
    connection.shutdown(socket.SHUT_WR)
    time.sleep(15)
    run_shell("ip link set eth0 up", "laptop")
    result = read_to_end(connection)
    return result != (b"y", "EOF"), f"the session ended with {result[1]}"


run_main(check_session)
