#!/usr/bin/env python3
"""A client whose first name server is down must connect through the second, as other programs do.

resolv.conf has two name servers with the default timeout of 5 s. CONTROL=1 lets the first one answer.
"""
import sys
sys.dont_write_bytecode = True
from testbed import *


def serve_queries(server, is_answering):
    """Answers an A query with the broker's address, and any other with no record."""
    while True:
        query, client = server.recvfrom(1500)
        question = query[12:query.index(b"\0", 12) + 5]
        answer = struct.pack("!HHHIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton("192.0.2.11") if question[-4:-2] == b"\0\1" else b""
        if is_answering.is_set():
            server.sendto(query[:2] + struct.pack("!HHHHH", 0x8580, 1, bool(answer), 0, 0) + question + answer, client)


def check(directory):
    site = Site(directory, gateway_count=1, host_count=1)
    site.start_nodes({"control": "--advertise broker.example.test:7443"})
    site.create_vm("web")
    switches = []
    for address in ("127.0.53.1", "127.0.53.2"):
        server = socket.socket(type=socket.SOCK_DGRAM)
        server.bind((address, 53))
        switches.append(threading.Event())
        switches[-1].set()
        start_thread(serve_queries, server, switches[-1])
    run_shell(f"printf 'nameserver 127.0.53.1\\nnameserver 127.0.53.2\\n' > {directory}/resolv.conf; mount --bind {directory}/resolv.conf /etc/resolv.conf")
    token = run_shell("ovgate token create --tenant acme --user alice").stdout
    os.environ["OVGATE_CONFIG"] = f"{directory}/user.yaml"
    run_shell("ovgate login --broker broker.example.test:7443 --token-stdin", input=token)
    assert run_shell("ovgate connect web 7", input="x").stdout == "x"
    if not IS_CONTROL:
        switches[0].clear()
    start = time.monotonic()
    open_connection("broker.example.test", 7443).close()
    print(f"a program with the C library's resolver connected to the broker in {time.monotonic() - start:.1f} s")
    start = time.monotonic()
    result = run_shell("ovgate connect --connect-timeout 40s web 7", check=False, input="x")
    return result.stdout != "x", f"connect with --connect-timeout 40s exited with {result.returncode} after {time.monotonic() - start:.1f} s: {result.stderr.strip()}"


run_main(check)
