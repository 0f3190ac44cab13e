# A cluster, a Linux VM "web", and a laptop whose clients use tinyproxy at the other end of the link "office".
source "$(dirname "${BASH_SOURCE[0]}")/lib.sh"
echo '127.0.0.1 localhost' > "$work_directory/hosts"
mount --bind "$work_directory/hosts" /etc/hosts || fail_setup "mount of /etc/hosts"
start_cluster --controls 1 --gateways 3 --hosts 2
# HTTPS_PROXY does not apply to loopback addresses, so the nodes get names.
for node in control-0 gateway-0 gateway-1 gateway-2; do echo "$(get_node_address $node) $node.test" >> "$work_directory/hosts"; done
for node in gateway-0 gateway-1 gateway-2; do
  ovgate-sim node kill $node && ovgate-sim node start $node --flag=--advertise=$node.test --timeout 20s || fail_setup "restart of $node"
done
sed "s/$(get_node_address control-0)/control-0.test/" "$OVGATE_CONFIG" > "$OVGATE_SIM_DIR/laptop.yaml"
ovgate-sim vm create web --kind linux > /dev/null || fail_setup "vm create"
create_laptop
proxy_url=http://192.0.2.1:3128

# start_proxy [CONFIGURATION_LINE...] sets proxy_pid.
start_proxy() {
  printf '%s\n' 'Port 3128' 'Listen 192.0.2.1' 'Timeout 600' 'MaxClients 100' 'LogLevel Connect' "$@" > "$work_directory/tinyproxy.conf"
  tinyproxy -d -c "$work_directory/tinyproxy.conf" > "$work_directory/proxy.log" 2>&1 &
  proxy_pid=$!
}

run_client() { run_on_laptop env HTTPS_PROXY="$proxy_url" ovgate --config "$OVGATE_SIM_DIR/laptop.yaml" "$@"; }

get_session_gateway() { ovgate session list --output json | jq -r '.[0].gateway'; }
