#!/usr/bin/env python3
"""A dial to a VM whose host no gateway hears must get ingress_unavailable.

The source host is cut off during a blackout, so the migration is aborted and the VM runs there again. The dial
starts 10 s later. CONTROL=1 cuts the host off just after the abort instead.
"""
import sys
sys.dont_write_bytecode = True
import subprocess
from simcluster import *


def test_refusal(cluster):
    cluster.run_sim("up", "--detach")
    cluster.run_sim("vm", "create", "web", "--host", "host-0")
    migration = cluster.start_program("ovgate-sim", "vm", "migrate", "web", "--to", "host-1", "--blackout", "1500ms", "--abort")
    time.sleep(2.5 if IS_CONTROL else 0.8)
    cluster.run_sim("fault", "partition", "host-0", "controls,gateways,hosts")
    if migration.wait() != 0:
        raise RuntimeError("the VM did not resume on its source")
    time.sleep(10)
    log_step(f"gateways that hear each host: {[(row['name'], row['gateway_count']) for row in cluster.list_objects('host')]}")
    start_time = time.monotonic()
    client = cluster.start_program("ovgate", "connect", "web", 79, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    if not wait_until(lambda: client.poll() is not None, 30):
        log_step(f"sessions: {[(row['gateway'], row['state'], row['stall_reason'], row['host']) for row in cluster.list_objects('session')]}")
        return True, "the broker assigned a gateway, and the dial has no result after 30 s"
    error = client.stderr.read()
    return "ingress_unavailable" not in error, f"after {time.monotonic() - start_time:.1f} s: {error[:90].strip()}"


run_test(test_refusal)
