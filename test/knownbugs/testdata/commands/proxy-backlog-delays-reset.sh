#!/bin/bash
# P3 behind a proxy: a download's link falls from 100 to 2 Mbit/s, and then its gateway's machine is lost. The client asks for no
# verdict while the proxy's socket buffers drain, so gateway_lost is late.
# CONTROL=1: the same link and fault without the proxy.
# FAILOVER=1: the session has --failover and the link falls to 300 kbit/s. The failover begins after its deadline, and the session is lost.
source "$(dirname "$0")/proxy_lib.sh"
ovgate-sim vm exec web -- socat -U TCP-LISTEN:80,fork,reuseaddr OPEN:/dev/zero 2> /dev/null &
start_proxy
[ "$CONTROL" = 1 ] && proxy_url=
slow_rate=2mbit flags=() poll_count=400
[ "$FAILOVER" = 1 ] && slow_rate=300kbit flags=(--failover) poll_count=1500
wait_until run_client doctor web 80
tc qdisc add dev office root tbf rate 100mbit burst 64k latency 50ms || fail_setup "tc qdisc add"
sleep 300 | { run_client "${flags[@]}" connect web 80 > /dev/null 2> "$work_directory/error"; touch "$work_directory/ended"; } &
sleep 3
tc qdisc change dev office root tbf rate $slow_rate burst 64k latency 50ms || fail_setup "tc qdisc change"
sleep 2
gateway=$(get_session_gateway)
ss -tn | awk 'NR == 1 || $2 > 10000 || $3 > 10000'
ovgate-sim fault machine-loss "$gateway" || fail_setup "machine-loss of $gateway"
start_ms=$(date +%s%3N)
for index in $(seq $poll_count); do
  [ -e "$work_directory/ended" ] && break
  if [ "$FAILOVER" = 1 ] && ((index % 10 == 0)) && [[ $(get_session_gateway 2> /dev/null) == gateway-[^${gateway: -1}] ]]; then
    echo "OK: the session failed over after $(($(date +%s%3N) - start_ms)) ms"; exit 0
  fi
  sleep 0.1
done
delay_ms=$(($(date +%s%3N) - start_ms))
cat "$work_directory/error"
[ "$FAILOVER" = 1 ] && { echo "BUG: the session had not failed over $delay_ms ms after its gateway's loss"; exit 1; }
((delay_ms <= 5000)) && { echo "OK: gateway_lost after $delay_ms ms"; exit 0; }
echo "BUG: the client was not reset until $delay_ms ms after its gateway's loss, expected at most 5000"; exit 1
