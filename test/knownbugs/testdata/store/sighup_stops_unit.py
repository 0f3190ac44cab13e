#!/usr/bin/env python3
"""A daemon that gets SIGHUP, the conventional request to reload, keeps running or is restarted. CONTROL=1 sends SIGKILL."""
import sys
sys.dont_write_bytecode = True
from systemd_machine import run_guest_script

run_guest_script(r"""
ovgated init --dir /etc/ovgate/cluster --gateways gateway-0 --hosts host-0 > /dev/null
chown -R ovgate: /etc/ovgate/cluster
write_config() { printf '%s\n' "credentials: /etc/ovgate/cluster/nodes/$1-0" "${@:2}" > /etc/ovgate/$1.yaml; }
write_config control 'cluster-listen: 127.0.0.1:7444'
write_config gateway 'cluster-listen: 127.0.0.1:7450' 'controls: [127.0.0.1:7444]'
write_config host 'tunnel-listen: 127.0.0.1' 'controls: [127.0.0.1:7444]'
units='ovgate-control ovgate-gateway@0 ovgate-host'
systemctl start $units
systemctl kill --signal $([ $CONTROL = 1 ] && echo KILL || echo HUP) $units
sleep 5
inactive_count=$(systemctl is-active $units | grep -c inactive || true)
[ $inactive_count = 0 ] && echo "OK: no unit is inactive" || echo "BUG: $inactive_count of 3 units are inactive 5 s after the signal"
""")
