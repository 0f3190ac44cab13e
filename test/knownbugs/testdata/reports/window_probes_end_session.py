#!/usr/bin/env python3
"""A download waits behind a zero window during its client's outage, which is far shorter than the client timeout.

The gateway's tcp_retries2 is 4 instead of 15, which shortens the kernel's limit from 15 min to seconds. CONTROL=1 keeps 15.
"""
from testbed import *

BYTE_COUNT = 32 << 20


def check_download(directory):
    site = Site(directory, host_count=1)
    site.start_published_nodes()
    site.create_vm("web")
    site.add_machine("laptop", "192.0.2.200")
    if not IS_CONTROL:
        run_shell("sysctl -w net.ipv4.tcp_retries2=4", "gateway-0")
    start_server("web", 9000, lambda connection: connection.sendall(bytes(BYTE_COUNT)))
    port = site.publish_port("web", 9000)
    connection = open_connection("192.0.2.121", port, "laptop")
    time.sleep(0.5)
    run_shell("ip link set laptop nomaster")
    time.sleep(30)
    run_shell("ip link set laptop master br0")
    data, end = read_to_end(connection)
    return (len(data), end) != (BYTE_COUNT, "EOF"), f"the download ended with {end} after {len(data)} bytes"


run_main(check_download)
