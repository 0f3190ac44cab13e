#!/usr/bin/env python3
"""An agent restarts without its state file, and the gateway of an idle session then dies. The guest must be reset.

CONTROL=1 keeps the state file.
"""
from testbed import *


def check_guest_reset(directory):
    site = Site(directory, host_count=3)
    site.start_nodes()
    site.create_vm("web")
    client = start_process("ovgate connect web 7", stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    client.stdin.write(b"x")
    assert client.stdout.read(1) == b"x", "the session returned no echo"
    wait_until(lambda: len(list_resources("session")) == 1, 20, "one session is listed")
    gateway = list_resources("session")[0]["gateway"]
    site.stop_node("host-0")
    site.processes[gateway].kill()
    if not IS_CONTROL:
        shutil.rmtree(f"{directory}/host-0")
    site.start_node("host-0")
    site.wait_until_ready("host-0")
    site.attach_vm("web")
    client.wait(30)
    deadline = time.monotonic() + 15
    while run_shell("ss -Htn state established", "web").stdout:
        if time.monotonic() > deadline:
            return True, "the guest's connection is established 15 s after the client's reset"
        time.sleep(0.2)
    return False, "the guest was reset"


run_main(check_guest_reset)
