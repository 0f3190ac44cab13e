#!/usr/bin/env python3
"""(P2): after the documented restore of an external etcd, the store takes back locations and public ports.

The snapshot is restored into a new directory first, so etcd is down for about a second. CONTROL=1 keeps it down for 15 s.
"""
import os
import socket
import sys
import time
sys.dont_write_bytecode = True
from cluster import IS_CONTROL_RUN, log_step, run_scenario, start_cluster, wait_until
from external_etcd import start_external_etcd, switch_to_external_etcd

PUBLIC_PORT = 24000
OUTAGE_S = 15 if IS_CONTROL_RUN else float(os.environ.get("OUTAGE_S", 0))


def read_public_greeting(address):
    try:
        with socket.create_connection((address, PUBLIC_PORT), timeout=3) as connection:
            return connection.makefile().readline().strip()
    except OSError as error:
        return str(error)


def check_external_restore():
    with start_external_etcd() as etcd, start_cluster("--publish") as cluster:
        switch_to_external_etcd(cluster, etcd)
        cluster.run_client("tenant", "create", "other")
        cluster.run_client("overlay", "create", "private", "--tenant", "other", "--cidr", "10.9.0.0/24")
        cluster.run_simulator("vm", "create", "web")
        cluster.run_simulator("vm", "create", "moving", "--host", "host-0")
        cluster.run_simulator("vm", "create", "foreign", "--overlay", "private")
        cluster.run_client("service", "create", "site", "--overlay", "default", "--port", "79", "--backend", "web")
        cluster.run_client("service", "create", "blog", "--overlay", "private", "--port", "79", "--backend", "foreign")
        time.sleep(2)
        snapshot_path = etcd.save_snapshot("original")

        cluster.run_simulator("vm", "migrate", "moving", "--to", "host-1")
        cluster.run_client("service", "publish", "site", "--public-port", str(PUBLIC_PORT))
        address = cluster.list_resources("gateway")[0]["public_address"]
        assert wait_until(lambda: read_public_greeting(address).startswith("web demo"), 15), "the published service does not answer"

        etcd.restore_snapshot(snapshot_path, "restored")
        stop_time = time.monotonic()
        etcd.stop_member()
        time.sleep(OUTAGE_S)
        etcd.start_member("restored")
        log_step(f"etcd was down for {time.monotonic() - stop_time:.1f} s")
        time.sleep(40)

        failures = []
        recorded_host = cluster.list_resources("vm", "--name", "moving")[0]["host"]
        if recorded_host != "host-1":
            failures.append(f"40 s later the directory has a VM of host-1 on {recorded_host}")
        log_step(cluster.run_client("status", check=False).stdout.split("\n\n")[0])
        secret = cluster.run_client("token", "create", "--tenant", "other", "--role", "admin").stdout.strip()
        code, reply = cluster.connect_admin("control-0", secret).call("PublishService", {"name": "blog", "publication": {"publicPort": PUBLIC_PORT}})
        log_step("the other tenant's admin asks for the port:", code, reply)
        if code == "ok":
            wait_until(lambda: read_public_greeting(address).startswith("foreign"), 10)
            failures.append(f"a client of demo's {address}:{PUBLIC_PORT} is greeted by {read_public_greeting(address)!r}")
        return bool(failures), "; ".join(failures) or "the location and the port were taken back"


run_scenario(check_external_restore)
