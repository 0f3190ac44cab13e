#!/bin/bash
# The guest has half-closed and reads late. `connect` has sent all of stdin and waits for the acknowledgment when the
# laptop's address changes. It hangs instead of ending within 15 s. CONTROL=1: stdin is still open at the change.
if [ -z "$HAS_NAMESPACE" ]; then HAS_NAMESPACE=1 exec unshare --net --mount bash "$0"; fi
ip link set lo up || exit 2
source "$(dirname "$0")/lib.sh"
use_private_home
start_cluster --controls 1 --gateways 2 --hosts 1
ovgate-sim vm create web --kind linux > /dev/null || fail_setup "vm create"
cat > "$work_directory/guest.py" <<'PYTHON'
import socket, time
listener = socket.socket()
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
listener.bind(("0.0.0.0", 9000))
listener.listen()
print("listening", flush=True)
connection = listener.accept()[0]
connection.shutdown(socket.SHUT_WR)
print("accepted", flush=True)
time.sleep(6)
while connection.recv(65536):
    pass
PYTHON
ovgate-sim vm exec web -- python3 "$work_directory/guest.py" > "$work_directory/guest.out" 2>&1 < /dev/null &
child_pids+=($!)
wait_until grep -q listening "$work_directory/guest.out"
create_laptop 1gbit
route_laptop_to_cluster
mkfifo "$work_directory/input"
nsenter --target $laptop_pid --net ovgate connect --half-close-timeout 0 web 9000 < "$work_directory/input" > /dev/null 2> "$work_directory/session.err" &
session_pid=$!
child_pids+=($!)
exec 3> "$work_directory/input"
head -c 60000 /dev/zero >&3
[ "$CONTROL" = 1 ] || exec 3>&-
wait_until grep -q accepted "$work_directory/guest.out"
sleep 1
run_on_laptop sh -ec 'ip address flush dev uplink; ip address add 192.0.2.3/24 dev uplink; ip route add default via 192.0.2.1' || fail_setup "address change"
start_second=$SECONDS
while kill -0 $session_pid 2> /dev/null && [ $((SECONDS - start_second)) -lt "${MAX_WAIT_SECONDS:-60}" ]; do sleep 0.2; done
duration=$((SECONDS - start_second))
[ $duration -le 15 ] && { echo "OK: connect ended after $duration s: $(tail -1 "$work_directory/session.err")"; exit 0; }
echo "BUG: connect still ran $duration s after the address change; stderr: '$(tail -1 "$work_directory/session.err")'"; exit 1
