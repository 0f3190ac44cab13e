#!/usr/bin/env python3
"""With an external etcd, gateways keep using a removed control node that still runs, and a gateway then never rejoins after a freeze.

CONTROL=1 stops that node before its removal. CHECK=guard checks instead that the removal without --force must be refused.
CHECK=dial judges the dials of clients that have not yet learned of the removal.
It builds etcd from the checkout's go.mod, unless ETCD names a binary.
"""
import sys
sys.dont_write_bytecode = True
import glob
from testbed import *

if "ETCD" not in os.environ:  # The namespace has no access to a module proxy.
    subprocess.run(["go", "list", "-deps", "go.etcd.io/etcd/server/v3"], stdout=subprocess.DEVNULL)
enter_network_namespace()
CHECK = os.environ.get("CHECK", "rejoin")


def start_control(cluster, name):
    flags = [flag for flag in cluster.run_sim("node", "flags", name).stdout.split() if not flag.startswith(("--members", "--data-dir"))]
    node = cluster.get_node(name)
    process = subprocess.Popen([f"{NEW}/ovgated", "control", *flags, "--etcd-endpoints=http://127.0.0.1:2379"], stderr=open(node["log_file"], "a"))
    cluster.processes.append(process)
    wait_until(lambda: cluster.is_ready(node), 30, f"{name} is ready")
    return process


def write_config(cluster, broker_names):
    """Returns a configuration file in a directory of its own, which has no list of removed nodes."""
    path = f"{tempfile.mkdtemp(dir=cluster.work_directory)}/config.yaml"
    with open(path, "w") as file:
        json.dump({"version": 1, "brokers": [cluster.get_flag(name, "listen") for name in broker_names],
                   "ca_file": f"{cluster.credentials}/ca.pem", "token": cluster.read_operator_token().strip()}, file)
    return path


def run_scenario(cluster):
    etcd = os.environ.get("ETCD") or f"{cluster.work_directory}/etcd"
    if not os.path.exists(etcd):
        subprocess.run(["go", "build", "-o", etcd, "go.etcd.io/etcd/server/v3"], check=True)
    # The simulator supplies credentials, gateways and hosts. Its own control nodes are replaced.
    cluster.run_sim("up", "--detach", "--hosts", 2)
    cluster.run_sim("node", "kill", "controls", "gateways", "hosts")
    for marker in glob.glob(f"{cluster.credentials}/nodes/*/store-exists-*"):
        os.remove(marker)
    cluster.processes.append(subprocess.Popen([etcd, "--data-dir", f"{cluster.work_directory}/etcd-data"], stderr=subprocess.DEVNULL))
    # A node prefers the control node that answered it last. This order makes that control-2, which is otherwise so for a third of them.
    removed_process = start_control(cluster, "control-2")
    cluster.run_sim("node", "start", "gateways", "hosts")
    for name in ("control-0", "control-1"):
        start_control(cluster, name)
    cluster.run_client("tenant", "create", "demo")
    cluster.run_client("overlay", "create", "default", "--tenant", "demo", "--cidr", "10.0.0.0/16")
    cluster.run_sim("vm", "create", "web")
    cluster.environment["OVGATE_CONFIG"] = write_config(cluster, ["control-0", "control-1"])

    if IS_CONTROL:
        removed_process.terminate()
        removed_process.wait()
        time.sleep(6)
    if CHECK == "guard":
        removal = cluster.run_client("node", "remove", "control-2", check=False)
        return (removal.returncode == 0) != IS_CONTROL, f"node remove of a {'stopped' if IS_CONTROL else 'running'} control node without --force: {(removal.stdout + removal.stderr).strip()}"
    cluster.run_client("node", "remove", "control-2", "--force")
    time.sleep(10)
    if CHECK == "dial":
        dials = [cluster.run_client("--config", write_config(cluster, ["control-0", "control-1", "control-2"]), "connect", "web", 7, check=False) for _ in range(24)]
        errors = [dial.stderr.strip() for dial in dials if dial.returncode != 0]
        return bool(errors), f"{len(errors)} of {len(dials)} dials failed {errors[:1]}"

    cluster.run_sim("node", "freeze", "gateway-0")
    time.sleep(6)
    cluster.run_sim("node", "unfreeze", "gateway-0")
    time.sleep(30)
    states = [row["state"] for row in cluster.list_resources("gateway") if row["name"] == "gateway-0"]
    connection_count = len(run_shell(f"ss -tnH state established dst {cluster.get_flag('control-2', 'cluster-listen')}").splitlines())
    print(run_shell(f"tail -n 1 {cluster.get_node('gateway-0')['log_file']}"), end="")
    return "ready" not in states, (f"30 s after its freeze gateway-0 is {states}, expected ready; {len(cluster.list_resources('lease'))} addresses are leased or in quarantine; "
                                   f"nodes have {connection_count} connections to the removed control node")


run_script(run_scenario)
