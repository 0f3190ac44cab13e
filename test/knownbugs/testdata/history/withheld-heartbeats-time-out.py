#!/usr/bin/env python3
"""A session whose client, gateway and host all reach each other must stay open.

The client has --client-timeout 7s. The control nodes and two of three hosts are down. CONTROL=1 leaves the hosts up.
"""
import sys
sys.dont_write_bytecode = True
import subprocess
from simcluster import *


def test_idle_session(cluster):
    cluster.run_sim("up", "--detach")
    cluster.run_sim("vm", "create", "web", "--host", "host-0")
    client = cluster.start_program("ovgate", "connect", "web", 79, "--client-timeout", "7s", stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    if not client.stdout.readline():
        raise RuntimeError(client.stderr.read())
    cluster.run_sim("node", "kill", "controls", *([] if IS_CONTROL else ["host-1", "host-2"]))
    if wait_until(lambda: client.poll() is not None, 25):
        return True, client.stderr.read().strip()[:110]
    return False, "the session is open"


run_test(test_idle_session)
