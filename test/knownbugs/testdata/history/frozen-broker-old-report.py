#!/usr/bin/env python3
"""No gateway is offered whose last report is older than 3 s.

The control node freezes for 4 s, and the gateway freezes 0.6 s into that. CONTROL=1 does not freeze the control node.
"""
import os, sys
sys.dont_write_bytecode = True
import socket
from simcluster import *

DNS_QUERY = b"\0\1\0\0\0\1\0\0\0\0\0\0\3web\4demo\6ovgate\4test\0\0\1\0\1"


def has_dns_answer(address):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as resolver:
        resolver.settimeout(2)
        resolver.sendto(DNS_QUERY, (address, 10053))
        return resolver.recv(512)[7] > 0


def test_report_age(cluster):
    cluster.run_sim("up", "--detach", "--publish", "--controls", 1, "--gateways", 1)
    cluster.run_sim("vm", "create", "web")
    cluster.publish_service("web", 79)
    nodes = {node["name"]: node for node in cluster.list_nodes()}
    if not has_dns_answer(nodes["control-0"]["address"]):
        raise RuntimeError("the service does not resolve")
    if not IS_CONTROL:
        os.kill(nodes["control-0"]["pid"], signal.SIGSTOP)
    time.sleep(0.6)
    os.kill(nodes["gateway-0"]["pid"], signal.SIGSTOP)
    loss_time, last_offer_age = time.monotonic(), 0
    time.sleep(3.4)
    os.kill(nodes["control-0"]["pid"], signal.SIGCONT)
    while (age := time.monotonic() - loss_time) < 8:
        if has_dns_answer(nodes["control-0"]["address"]):
            last_offer_age = age
        time.sleep(0.05)
    return last_offer_age > 3.5, f"the gateway was offered {last_offer_age:.1f} s after it froze" if last_offer_age else "the gateway was not offered from 3.4 s after it froze"


run_test(test_report_age)
