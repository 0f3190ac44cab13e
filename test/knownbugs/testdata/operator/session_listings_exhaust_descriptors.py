#!/usr/bin/env -S python3 -B
"""Members of 16 tenants list their sessions at once, each within its limit of 8 requests. The control node's store must stay open.

The control node has 1,024 descriptors, and is cut off from the 16 gateways. CONTROL=1 gives it 16,384 descriptors.
"""
import contextlib
import http.client
import resource
import ssl
import subprocess
import threading
import time

from testbed import IS_CONTROL, SetupError, log_step, poll_until, run_script, wait_until

TENANT_COUNT, REQUEST_COUNT, ROUND_COUNT = 16, 8, 2
DESCRIPTOR_LIMIT = 16384 if IS_CONTROL else 1024


def send_request(connection, token, procedure, body="{}"):
    with contextlib.suppress(OSError, http.client.HTTPException):  # read_status reports the failure.
        connection.request("POST", f"/ovgate.v1.AdminService/{procedure}", body, {"Authorization": f"Bearer {token}", "Content-Type": "application/json"})


def read_status(connection):
    try:
        response = connection.getresponse()
        response.read()
        return response.status
    except (OSError, http.client.HTTPException):
        return 0


def run_scenario(cluster):
    cluster.start("--controls", 1, "--gateways", 16, "--hosts", 1)
    cluster.stop_nodes("control-0")
    subprocess.run(["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", f"{cluster.binaries}/ovgate-sim", "node", "start", "control-0"], env=cluster.environment, check=True)
    if resource.prlimit(cluster.get_node("control-0")["pid"], resource.RLIMIT_NOFILE)[1] != DESCRIPTOR_LIMIT:
        raise SetupError("the control node has not inherited the descriptor limit")
    wait_until(lambda: cluster.is_ready("control-0"), 20, "the readiness of control-0")
    host, port = cluster.get_flag("control-0", "listen").split(":")
    connections = []
    for index in range(TENANT_COUNT):
        cluster.run_client("tenant", "create", f"tenant-{index}")
        token = cluster.create_token(f"tenant-{index}", "alice")
        for _ in range(REQUEST_COUNT):
            connection = http.client.HTTPSConnection(host, int(port), context=ssl._create_unverified_context(), timeout=15)
            send_request(connection, token, "GetIdentity")
            read_status(connection)
            connections.append((connection, token))

    is_done = threading.Event()
    with open(f"{cluster.credentials}/operator-token") as file:
        operator_token = file.read().strip()
    operator_connection = http.client.HTTPSConnection(host, int(port), context=ssl._create_unverified_context(), timeout=15)
    operator_connection.connect()

    def write_records():
        status = 200
        while status and not is_done.wait(0.02):
            send_request(operator_connection, operator_token, "CreateToken", '{"tenant": "demo"}')
            status = read_status(operator_connection)

    cluster.run_sim("fault", "partition", "control-0", "gateways")
    writer = threading.Thread(target=write_records)
    writer.start()

    def list_failures():
        return [line for line in cluster.read_log("control-0").splitlines() if "too many open files" in line and ("store" in line or "checksums" in line)]

    try:
        for _ in range(ROUND_COUNT):
            for connection, token in connections:
                send_request(connection, token, "ListSessions")
            statuses = [read_status(connection) for connection, _ in connections]
            log_step("HTTP statuses:", {status: statuses.count(status) for status in statuses})
            if list_failures() or 0 in statuses:
                break
    finally:
        is_done.set()
        writer.join()
    cluster.run_sim("fault", "heal")
    time.sleep(2)
    print("\n".join(line[:300] for line in cluster.read_log("control-0").splitlines() if "level=INFO" not in line and "creating a new" not in line and "gateway did not answer" not in line))
    if not cluster.get_node("control-0")["pid"]:
        return True, f"the control node has exited: ...{list_failures()[-1][-42:]}"
    if not poll_until(lambda: cluster.is_ready("control-0"), 15):
        return True, f"the control node is not ready: {cluster.fetch_readiness('control-0')[1]}"
    if "opening the store again" in cluster.read_log("control-0"):
        return True, f"the control node has closed its store: {list_failures()[0][-200:]}"
    return False, "the store has stayed open"


run_script(run_scenario)
