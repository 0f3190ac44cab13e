#!/usr/bin/env python3
"""A guest ends its stream and aborts with the upload unread. Its RST is lost before the agent reads it.

CONTROL=1 loses no RST.
"""
from testbed import *


def check_exit_status(directory):
    site = Site(directory, host_count=1)
    site.start_nodes()
    site.create_vm("web")
    with enter_namespace("web"):
        listener = socket.create_server(("", 9000))
    client = start_process("ovgate connect web 9000", stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    client.stdin.write(b"upload")
    with listener.accept()[0] as connection:
        connection.recv(1, socket.MSG_PEEK)
        if not IS_CONTROL:
            run_shell("nft 'table ip loss { chain output { type filter hook output priority 0; tcp flags & (rst | ack) == rst | ack drop; }; }'", "web")
        connection.shutdown(socket.SHUT_WR)
        wait_until(lambda: run_shell("ss -Htn state fin-wait-2", "web").stdout, 20, "the guest's FIN is acknowledged")
    time.sleep(0.5)
    client.stdin.close()
    return client.wait(30) == 0, f"connect exited with {client.returncode} after the guest's abort"


run_main(check_exit_status)
