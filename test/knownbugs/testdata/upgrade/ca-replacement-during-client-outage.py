#!/usr/bin/env python3
"""A session that outlasts a CA replacement while its client is offline is never reset when its gateway's machine is lost later.

By default the outage interrupts a download, and lasts about 20 s. With IDLE=1 the session is idle, and
the replacement begins after 11 minutes of outage. CONTROL=1 leaves out the outage.
"""
import sys
sys.dont_write_bytecode = True
from testbed import *

enter_network_namespace()
IS_IDLE = os.environ.get("IDLE") == "1"


def run_scenario(cluster):
    run_shell("ip link set lo mtu 1500")
    cluster.run_sim("up", "--detach")
    cluster.run_sim("vm", "create", "web")
    client_port = cluster.get_flag("gateway-0", "listen").split(":")[1]
    # The client's downlink has 20 Mbit/s. All other traffic is unshaped.
    run_shell(f"""tc qdisc add dev lo root handle 1: htb
        tc class add dev lo parent 1: classid 1:1 htb rate 20mbit quantum 1500
        tc qdisc add dev lo parent 1:1 tbf rate 20mbit burst 64k latency 20ms
        tc filter add dev lo parent 1: protocol ip u32 match ip protocol 6 0xff match ip sport {client_port} 0xffff flowid 1:1""")
    client = subprocess.Popen([f"{NEW}/ovgate", "connect", "web", "7"], env=cluster.environment, bufsize=0,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    cluster.processes.append(client)
    expected_count, received_sizes = 1 if IS_IDLE else 12 << 20, []

    def receive_bytes():
        while data := client.stdout.read(65536):
            received_sizes.append(len(data))

    threading.Thread(target=lambda: client.stdin.write(b"x" * expected_count), daemon=True).start()
    threading.Thread(target=receive_bytes, daemon=True).start()
    wait_until(lambda: sum(received_sizes) > expected_count // 3, 30, "a third of the echo")
    gateway = wait_until(lambda: cluster.list_resources("session"), 10, "the session's listing")[0]["gateway"]
    time.sleep(15 if IS_IDLE else 0)

    addresses = ", ".join(node["address"] for node in cluster.list_nodes() if node["role"] != "host")
    run_shell("nft add table ip outage; nft add chain ip outage input '{ type filter hook input priority 0; }'")
    if not IS_CONTROL:
        run_shell(f"""nft add rule ip outage input ip saddr '{{ {addresses} }}' th sport {client_port} ip daddr 127.0.0.1 drop
            nft add rule ip outage input ip daddr '{{ {addresses} }}' th dport {client_port} ip saddr 127.0.0.1 drop""")
        log_step("the client's network is down")
    time.sleep(660 if IS_IDLE else 1)
    cluster.run_ca_step("add")
    time.sleep(2)
    cluster.run_ca_step("activate")
    cluster.run_ca_step("retire")
    time.sleep(2)
    run_shell("nft delete table ip outage")
    cluster.log_in_admin()
    wait_until(lambda: sum(received_sizes) == expected_count, 60, "the end of the download")
    if client.poll() is not None:
        raise SetupError(f"the session ended in the outage: {client.stderr.read()}")
    client.stdin.write(b"x")
    wait_until(lambda: sum(received_sizes) == expected_count + 1, 30, "an echo after the outage")
    log_step("the client's network is up, and the session has echoed every byte")
    time.sleep(5)
    if client.poll() is not None:
        raise SetupError(f"the session ended before the fault: {client.stderr.read()}")

    cluster.run_sim("fault", "machine-loss", gateway)
    fault_time = time.monotonic()
    log_step(f"{gateway} has lost its machine")
    try:
        client.wait(float(os.environ.get("WAIT_S", 30)))
    except subprocess.TimeoutExpired:
        state = next(row["state"] for row in cluster.list_resources("gateway") if row["name"] == gateway)
        client.kill()
        return True, f"the client was not reset {time.monotonic() - fault_time:.0f} s after the loss of {gateway} (listed as {state}), expected 5 s; its stderr: {client.stderr.read().decode()!r}"
    elapsed_s = time.monotonic() - fault_time
    return elapsed_s > 5, f"the client was reset after {elapsed_s:.1f} s: {client.stderr.read().decode()!r}"


run_script(run_scenario)
