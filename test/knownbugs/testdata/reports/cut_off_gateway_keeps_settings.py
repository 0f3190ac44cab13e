#!/usr/bin/env python3
"""A service is unpublished 4 s after a gateway was cut off from the control plane.

CONTROL=1: no partition.
"""
import json
from testbed import *


def check_admission(_):
    run_shell("""ovgate-sim up --detach --publish --controls 1 --gateways 3 --hosts 2; ovgate-sim vm create web
        ovgate service create web --overlay default --port 7 --backend web; ovgate service publish web --public-port 20001""")
    address = json.loads(run_shell("ovgate gateway list --output json").stdout)[0]["public_address"]

    def has_echo():
        try:
            with socket.create_connection((address, 20001), 2) as connection:
                connection.sendall(b"x")
                return connection.recv(1) == b"x"
        except OSError:
            return False

    wait_until(has_echo, 30, "gateway-0 serves the port")
    if not IS_CONTROL:
        run_shell("ovgate-sim fault partition gateway-0 controls")
    time.sleep(4)
    run_shell("ovgate service unpublish web")
    time.sleep(2)
    if has_echo():
        return True, "the gateway has opened a session to an unpublished service"
    return False, "the gateway has refused the connection"


run_main(check_admission)
