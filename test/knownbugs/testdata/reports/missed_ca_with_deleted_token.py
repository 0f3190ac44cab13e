#!/usr/bin/env python3
"""While a client is offline, its token is deleted, the CA is replaced, and its gateway is lost.

CONTROL=1 keeps the token.
"""
from laptop import *

RELOAD_TIME_S = 7


def check_reset(directory):
    site = start_site(directory)
    client = open_session(OVGATE_TOKEN=run_shell("ovgate token create --tenant acme").stdout.strip())
    gateway = list_resources("session")[0]["gateway"]
    with interrupt_network(client):
        if not IS_CONTROL:
            run_shell("ovgate token delete --keep-sessions " + next(token["name"] for token in list_resources("token") if token["tenant"] == "acme"))
        for step in "add", "activate":
            run_shell(f"ovgated ca {step} --dir {directory}/cluster")
            time.sleep(RELOAD_TIME_S)
        run_shell(f"ovgate login --broker 192.0.2.11:7443 --token-stdin < {directory}/cluster/operator-token")
        run_shell(f"ip link set {gateway} nomaster")
        site.processes[gateway].kill()
        wait_until(lambda: any(row["state"] == "dead" for row in list_resources("gateway")), 30, "the verdict")
    failure = read_failure(client, 10)
    return failure is None, failure or "no reset 10 s after the client could learn the verdict"


run_main(check_reset)
