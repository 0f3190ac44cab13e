#!/bin/bash
# The laptop's link is down for 45 s, and the user types one line meanwhile. On Linux 6.15 or later
# the session ends after about 27 s with gateway_lost, instead of waiting for 10 minutes.
# CONTROL=1: the user types only after the link is back.
if [ -z "$HAS_NAMESPACE" ]; then HAS_NAMESPACE=1 exec unshare --net bash "$0"; fi
ip link set lo up || exit 2
source "$(dirname "$0")/lib.sh"
start_cluster --controls 1 --gateways 2 --hosts 2
ovgate-sim vm create web > /dev/null || fail_setup "vm create"
create_laptop 1gbit
route_laptop_to_cluster
# A plain TCP connection with the kernel's defaults gets the same input, for comparison.
socat TCP-LISTEN:7,bind=192.0.2.1 PIPE &
child_pids+=($!)
mkfifo "$work_directory"/{session,plain}.in
exec 3<> "$work_directory/session.in" 4<> "$work_directory/plain.in"
nsenter --target $laptop_pid --net ovgate connect web 7 <&3 > "$work_directory/session.out" 2> "$work_directory/session.err" &
session_pid=$!
nsenter --target $laptop_pid --net socat - TCP:192.0.2.1:7,retry=5 <&4 > "$work_directory/plain.out" &
child_pids+=("$session_pid" $!)
send_line() { echo "$1" >&3; echo "$1" >&4; }
send_line before
wait_until grep -q before "$work_directory/session.out"
wait_until grep -q before "$work_directory/plain.out"
sleep 1
run_on_laptop ip link set uplink down
[ "$CONTROL" = 1 ] || send_line during
for second in $(seq 45); do
  sleep 1
  [ $second = 20 ] && run_on_laptop ss -Htno state established
  [ -z "$end_second" ] && ! kill -0 $session_pid 2> /dev/null && end_second=$second
done
run_on_laptop sh -ec 'ip link set uplink up; ip route add default via 192.0.2.1' || fail_setup "link up"
send_line after
wait_until grep -q after "$work_directory/plain.out"
sleep 3
grep -q after "$work_directory/session.out" && { echo "OK: the session outlasted 45 s without a link"; exit 0; }
echo "BUG: plain TCP survived, and the session ended ${end_second:-?} s into the outage: $(tail -1 "$work_directory/session.err")"; exit 1
