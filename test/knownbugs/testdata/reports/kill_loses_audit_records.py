#!/usr/bin/env python3
"""A gateway serves a session while the reader of its stderr is blocked. It is killed at once, and restarts.

CONTROL=1 waits 2 s before the kill.
"""
from testbed import *


def check_audit_records(directory):
    site = Site(directory, host_count=1)
    log_path = f"{directory}/gateway-0.log"
    os.mkfifo(log_path)
    pipe = open(os.open(log_path, os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0)
    site.start_nodes()
    run_shell("ovgate gateway drain gateway-1")
    while pipe.write(b"\n"):
        pass
    site.create_vm("web")  # It ends with a session.
    time.sleep(2 if IS_CONTROL else 0)
    site.processes["gateway-0"].kill()
    site.processes["gateway-0"].wait()
    log = pipe.read()
    site.start_node("gateway-0")
    site.wait_until_ready("gateway-0")
    record_count = (log + (pipe.read() or b"")).count(b"msg=audit")
    return record_count == 0, f"the gateway's log has {record_count} audit records of the session"


run_main(check_audit_records)
