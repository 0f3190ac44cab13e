#!/usr/bin/env python3
"""A killed gateway loses less than a minute of its counts while the control plane is up.

Each of two gateways has a session. A firewall rejects the TCP connections of one control node, the one that has last
collected the usage, to gateway-0. That gateway stays ready, and is killed 90 s later. With CONTROL=1 there is no rule.
"""
import re
import subprocess
import sys
import time
import urllib.request

sys.dont_write_bytecode = True
from harness import IS_CONTROL_RUN, log_step, run_scenario, wait_until

CONTROL_NAMES = ["control-0", "control-1", "control-2"]


def run(cluster):
    cluster.run_simulator("up", "--detach", "--gateways", 2)
    cluster.run_simulator("vm", "create", "web")
    cluster.create_tenant("acme", "db")
    # The control nodes of a real fleet do not start in the same second.
    for name in CONTROL_NAMES[1:]:
        time.sleep(3)
        cluster.run_simulator("node", "kill", name)
        cluster.run_simulator("node", "start", name)
    for drained_name, target in (("gateway-1", "db"), ("gateway-0", "web")):
        cluster.run_client("gateway", "drain", drained_name)
        cluster.open_session(target, 7)
        cluster.run_client("gateway", "undrain", drained_name)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics_endpoints = {name: cluster.get_node_flag(name, "metrics-listen") for name in CONTROL_NAMES}

    def count_commits(name):
        metrics = opener.open(f"http://{metrics_endpoints[name]}/metrics").read().decode()
        return sum(map(int, re.findall(r'ovgate_control_commits_total\{.*result="committed".*\} (\d+)', metrics)))

    time.sleep(6)
    previous_counts = {name: count_commits(name) for name in CONTROL_NAMES}
    collector_name = wait_until(lambda: next((name for name in CONTROL_NAMES if count_commits(name) > previous_counts[name]), None), 40, "a collection")
    log_step(f"{collector_name} has stored the usage")
    if not IS_CONTROL_RUN:
        address, port = cluster.get_node_flag("gateway-0", "cluster-listen").split(":")
        source = metrics_endpoints[collector_name].split(":")[0]
        subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"""table ip fault {{
            chain input {{ type filter hook input priority 0; ip saddr {source} ip daddr {address} tcp dport {port} reject with tcp reset; }}
        }}""")
    time.sleep(90)
    token, other_name = cluster.get_operator_token(), next(name for name in CONTROL_NAMES if name != collector_name)

    def get_counted_seconds():
        return int(cluster.call_api("GetUsage", token, {"tenant": "acme"}, other_name)[1]["rows"][0].get("sessionMs", 0)) / 1000

    counted_s = get_counted_seconds()
    log_step(f"gateways: {[(gateway['name'], gateway['state']) for gateway in cluster.list_resources('gateway')]}")
    cluster.run_simulator("node", "kill", "gateway-0")
    time.sleep(5)
    lost_s = counted_s - get_counted_seconds()
    return lost_s >= 60, f"the killed gateway lost the last {lost_s:.0f} s of its {counted_s:.0f} s of usage"


run_scenario(run)
