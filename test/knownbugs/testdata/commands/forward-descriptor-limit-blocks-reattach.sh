#!/bin/bash
# `forward` is at its descriptor limit (ulimit -n 1024), and further connections wait in its backlog. After a new address, the open
# sessions cannot reattach, because the accept loop takes each free descriptor. CONTROL=1: 400 sessions, which stay below the limit.
source "$(dirname "$0")/lib.sh"
start_cluster --controls 1 --gateways 3 --hosts 2
ovgate-sim vm create web > /dev/null || fail_setup "vm create"
create_laptop
run_on_laptop prlimit --nofile=1024:1024 ovgate forward web 7007:7 > "$work_directory/forward.out" 2> "$work_directory/forward.err" &
wait_until grep -q listening "$work_directory/forward.out"
run_on_laptop python3 - <<'PYTHON'
import os, selectors, socket, subprocess, sys, time

TIMEOUT = 40
is_control = os.environ.get("CONTROL") == "1"
sessions = []
while len(sessions) < (400 if is_control else 600):
    connection = socket.create_connection(("127.0.0.1", 7007), 2)
    try:
        connection.send(b"x")
        connection.recv(1)
    except OSError:
        break
    sessions.append(connection)
if len(sessions) < 400:
    print(f"SETUP FAILED: only {len(sessions)} sessions opened")
    sys.exit(2)
waiting_connections = [] if is_control else [socket.create_connection(("127.0.0.1", 7007)) for _ in range(40)]
time.sleep(4)
subprocess.run("ip address flush dev uplink; ip address add 192.0.2.3/24 dev uplink; ip route add default via 192.0.2.1", shell=True, check=True)
start, selector, echo_count = time.monotonic(), selectors.DefaultSelector(), 0
for connection in sessions:
    connection.send(b"y")
    selector.register(connection, selectors.EVENT_READ)
while selector.get_map() and time.monotonic() - start < TIMEOUT:
    for key, _ in selector.select(1):
        selector.unregister(key.fileobj)
        try:
            echo_count += key.fileobj.recv(1) == b"y"
        except OSError:
            pass
if echo_count == len(sessions):
    print(f"OK: all {echo_count} sessions continued within {time.monotonic() - start:.1f} s")
    sys.exit(0)
print(f"BUG: {TIMEOUT} s after the new address, {len(sessions) - echo_count} of {len(sessions)} sessions have not continued")
sys.exit(1)
PYTHON
