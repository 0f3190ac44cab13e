#!/usr/bin/env python3
"""After a change of the ingress range, QEMU guests lose their sessions, their bytes go to the provider's bridge, and brokers still offer those gateways.

The agents are restarted with the new range first, and then the control node, as docs/daemons.md says. CONTROL=1 keeps the old range as the second.
"""
import sys
sys.dont_write_bytecode = True
from qemu_stand_in import *

enter_network_namespace()
RANGES = "198.19.224.0/20" + (",198.19.240.0/20" if IS_CONTROL else "")


def run_scenario(cluster):
    cluster.run_sim("up", "--detach", "--controls", 1, "--gateways", 2, "--hosts", 2, "--standalone-agents", "--host-timeout", "20s")
    cluster.run_client("vm", "import", "-", "--tenant", "demo", input="provider_id,name,overlay,address,host\ni-1,web,default,10.0.0.5,host-0\n")
    vm = cluster.list_resources("vm")[0]
    qemu = Qemu(cluster, Guest(cluster, "10.0.0.5"))
    run_shell(f"ip link add br0 type bridge; ip link set br0 up promisc on; ip link set {qemu.tap} master br0")
    qemu.set_running(True)
    run_host_command(cluster, "host-0", "attach", vm["id"], "--vni", vm["vni"], "--address", "10.0.0.5", *qemu.flags)
    session = EchoSession(cluster, "web").wait_for_open()
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK)
    capture.bind(("br0", 3))

    for name in ("host-0", "host-1", "control-0"):
        os.kill(cluster.get_node(name)["pid"], signal.SIGTERM)
        wait_until(lambda: not cluster.get_node(name)["pid"], 20, f"the exit of {name}")
        cluster.run_sim("node", "start", name, f"--flag=--ingress-range={RANGES}")
        wait_until(lambda: cluster.is_ready(cluster.get_node(name)), 20, f"{name} is ready")
    log_step(f"all hosts and control nodes have ingress-range {RANGES}")
    time.sleep(3)
    dial = cluster.run_client("connect", "web", 7, input="echo\n", check=False)
    print(cluster.run_client("status", check=False).stdout, end="")
    has_echo = session.check_echo(30)
    leaked_count = 0
    while select.select([capture], [], [], 0)[0]:
        leaked_count += session.label in capture.recv(65536)
    return not has_echo or leaked_count > 0, (f"the open session {'continues' if has_echo else f'ended ({session.error})'}; {leaked_count} frames with its bytes reached the bridge; "
                                              f"a new session gave {dial.stdout!r} {dial.stderr.strip()}")


run_script(run_scenario)
