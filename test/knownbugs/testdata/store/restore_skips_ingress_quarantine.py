#!/usr/bin/env python3
"""A dead gateway's ingress address stays in quarantine for 15 min, also through a restore.

The gateway process starts after the backup, and dies while the control nodes are stopped. CONTROL=1 takes the backup after its start.
"""
import sys
import time
sys.dont_write_bytecode = True
from cluster import IS_CONTROL_RUN, run_scenario, start_cluster, wait_until


def check_quarantine():
    with start_cluster() as cluster:
        def list_addresses():
            return [gateway["ingress_address"] for gateway in cluster.list_resources("gateway") if gateway["name"] == "gateway-0" and gateway["state"] == "ready"]

        backup_path = cluster.write_backup()
        cluster.run_simulator("node", "kill", "gateway-0")
        cluster.run_simulator("node", "start", "gateway-0")
        time.sleep(6)
        [dead_address] = list_addresses()
        if IS_CONTROL_RUN:
            backup_path = cluster.write_backup()
        cluster.run_simulator("node", "kill", "controls", "gateway-0")
        kill_time = time.monotonic()
        time.sleep(6)  # The other gateways and the hosts get the verdict, which names the address.
        cluster.restore_backup(backup_path)
        time.sleep(10)
        cluster.run_simulator("node", "start", "gateway-0")
        assert wait_until(list_addresses, 15), "gateway-0 is not ready"
        [new_address] = list_addresses()
        return new_address == dead_address, f"{time.monotonic() - kill_time:.0f} s after the holder of {dead_address} died, a new process is ready with {new_address}"


run_scenario(check_quarantine)
