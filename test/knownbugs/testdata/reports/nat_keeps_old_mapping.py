#!/usr/bin/env python3
"""After an outage, a NAT gives all new sockets another address, but keeps the session's mapping.

A seccomp filter refuses TCP_RTO_MAX_MS, as Linux does before 6.15. CONTROL=1: the NAT keeps its address.
"""
import platform
from laptop import *


def refuse_rto_option():
    setsockopt = {"x86_64": 54, "aarch64": 208}[platform.machine()]
    load, jump_if_equal, return_value = 0x20, 0x15, 0x06
    instructions = [
        (load, 0, 0, 0), (jump_if_equal, 0, 5, setsockopt),
        (load, 0, 0, 24), (jump_if_equal, 0, 3, socket.IPPROTO_TCP),
        (load, 0, 0, 32), (jump_if_equal, 0, 1, 44),  # TCP_RTO_MAX_MS
        (return_value, 0, 0, 0x50000 | 92),  # SECCOMP_RET_ERRNO with ENOPROTOOPT
        (return_value, 0, 0, 0x7FFF0000),  # SECCOMP_RET_ALLOW
    ]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
    assert libc.prctl(22, 2, struct.pack("HP", len(instructions), ctypes.addressof(program))) == 0, "PR_SET_SECCOMP failed"


def check_session(directory):
    refuse_rto_option()
    start_site(directory)
    client = open_session()
    with interrupt_network(client):
        time.sleep(17)
        if not IS_CONTROL:
            run_shell("nft add rule ip nat source snat to 192.0.2.201", "laptop")
    failure = read_failure(client, 15)
    return failure is not None, failure or "the session is open"


run_main(check_session)
