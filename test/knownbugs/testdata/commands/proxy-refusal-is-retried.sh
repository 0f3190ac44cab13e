#!/bin/bash
# A proxy that refuses every broker and gateway with 401 or 407 should fail the command at once. The proxy restarts with a new password
# during a session. The client then keeps repeating the old password, and waits for 12 h.
# CONTROL=1: the proxy restarts with the same password.
source "$(dirname "$0")/proxy_lib.sh"
ovgate-sim vm exec web -- socat TCP-LISTEN:80,fork,reuseaddr EXEC:cat 2> /dev/null &
start_proxy 'BasicAuth alice first'
proxy_url=http://alice:first@192.0.2.1:3128
wait_until run_client doctor web 80
{ echo ready; sleep 100; } | { run_client connect web 80 > "$work_directory/output" 2> "$work_directory/error"; touch "$work_directory/ended"; } &
wait_until grep -q ready "$work_directory/output"
kill -KILL $proxy_pid
wait $proxy_pid 2> /dev/null
password=second
[ "$CONTROL" = 1 ] && password=first
start_proxy "BasicAuth alice $password"
sleep 25
request_count=$(grep -c 'Request .*CONNECT' "$work_directory/proxy.log")
session_count=$(ovgate session list --output json | jq length)
echo "CONNECT requests: $request_count; sessions at the gateways: $session_count; stderr of connect:"
cat "$work_directory/error"
echo "a new command: $(run_client connect web 80 < /dev/null 2>&1)"
if [ -e "$work_directory/ended" ] || ((session_count == 1)); then echo "OK: the session has continued, or connect has ended"; exit 0; fi
echo "BUG: connect still waits for a session that has ended, and sent the refused password $request_count times in 25 s"; exit 1
