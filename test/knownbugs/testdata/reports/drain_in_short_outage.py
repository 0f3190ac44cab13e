#!/usr/bin/env python3
"""A drain's deadline ends a session while its client's packets are dropped for a few seconds.

CONTROL=1 leaves the outage out.
"""
import re
from testbed import *


def check_reset_code(directory):
    site = Site(directory, host_count=1)
    site.start_nodes()
    site.create_vm("web")
    site.add_machine("laptop", "192.0.2.200")
    client = start_process("ovgate connect web 7", "laptop", stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    client.stdin.write(b"x")
    assert client.stdout.read(1) == b"x", "the session returned no echo"
    wait_until(lambda: len(list_resources("session")) == 1, 20, "one session is listed")
    gateway = list_resources("session")[0]["gateway"]
    if not IS_CONTROL:
        run_shell("ip link set laptop nomaster")
    run_shell(f"ovgate gateway drain {gateway} --deadline 1s --wait")
    # The gateway's socket retransmits the reset's cause until the gateway closes it.
    wait_until(lambda: not run_shell("ss -Htn dst 192.0.2.200", gateway).stdout, 30, f"{gateway} closes the client's socket")
    run_shell("ip link set laptop master br0")
    client.wait(60)
    message = client.stderr.read().decode().strip()
    code = re.search("gateway_lost|connection_reset", message)
    assert code, f"connect printed {message!r}, expected a reset"
    return code[0] == "gateway_lost", f"the drain was reported as {code[0]}"


run_main(check_reset_code)
