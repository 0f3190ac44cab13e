#!/usr/bin/env python3
"""A tenant publishes a port after a backup. No gateway's process or disk outlives the restore, and another tenant asks for that port.

CONTROL=1 keeps the gateways' files.
"""
import pathlib
import socket
import time
from cluster import IS_CONTROL_RUN, run_scenario, start_cluster, wait_until

PUBLIC_PORT = 24000


def has_greeting(cluster, prefix):
    for gateway in cluster.list_resources("gateway"):
        try:
            with socket.create_connection((gateway["public_address"], PUBLIC_PORT), timeout=3) as connection:
                if connection.makefile().readline().startswith(prefix):
                    return True
        except OSError:
            continue
    return False


def check_port_after_restore():
    with start_cluster("--publish", "--controls", "1", "--gateways", "2", "--hosts", "1") as cluster:
        cluster.run_client("tenant", "create", "other")
        cluster.run_client("overlay", "create", "private", "--tenant", "other", "--cidr", "10.9.0.0/24")
        for name, overlay in (("first", "default"), ("second", "private")):
            cluster.run_simulator("vm", "create", name, "--overlay", overlay)
            cluster.run_client("service", "create", name, "--overlay", overlay, "--port", "79", "--backend", name)
        backup_path = cluster.write_backup()
        cluster.run_client("service", "publish", "first", "--public-port", str(PUBLIC_PORT))
        assert wait_until(lambda: has_greeting(cluster, "first demo"), 30), "the first service does not answer"
        paths = [pathlib.Path(f"{cluster.directory}/credentials/nodes/gateway-{index}/public-ports.json") for index in range(2)]
        assert wait_until(lambda: all(path.exists() for path in paths), 30), "a gateway did not save the port"
        cluster.run_simulator("node", "kill", "gateways")
        if not IS_CONTROL_RUN:
            for path in paths:
                path.unlink()
        cluster.restore_backup(backup_path)
        cluster.run_simulator("node", "start", "gateways")
        time.sleep(5)  # The gateways report the ports that they know.
        result = cluster.run_client("service", "publish", "second", "--public-port", str(PUBLIC_PORT), check=False)
        if result.returncode != 0:
            assert "quarantine" in result.stderr, result.stderr
            return False, result.stderr.strip()
        assert wait_until(lambda: has_greeting(cluster, "second other"), 30), "the second service does not answer"
        return True, f"port {PUBLIC_PORT} reaches another tenant's VM without a quarantine"


run_scenario(check_port_after_restore)
