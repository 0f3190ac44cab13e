#!/usr/bin/env python3
"""The documented restore works on a control machine on which the package has just been installed.

CONTROL=1 starts the unit once before the restore, as on a machine that has been in service.
"""
import sys
sys.dont_write_bytecode = True
from systemd_machine import run_guest_script

run_guest_script(r"""
ovgated init --dir cluster > /dev/null
cp -r cluster/nodes/control-0 lost-credentials
ovgated control --credentials lost-credentials --data-dir lost-data --cluster-listen 127.0.0.1:7444 2> /dev/null &
until ovgate login --broker 127.0.0.1:7443 --token-stdin < cluster/operator-token; do sleep 0.2; done
ovgate tenant create acme
ovgate backup ovgate.backup
kill $!; wait $!

tar -C cluster/nodes/control-0 -c . | tar -C /etc/ovgate/credentials -x && chown -R ovgate: /etc/ovgate/credentials
printf '%s\n' 'credentials: /etc/ovgate/credentials' 'cluster-listen: 127.0.0.1:7444' > /etc/ovgate/control.yaml
if [ $CONTROL = 1 ]; then
  systemctl start ovgate-control
  systemctl stop ovgate-control
  mv -T /var/lib/ovgate/control /var/lib/ovgate/control.old
fi
ovgated restore ovgate.backup --config /etc/ovgate/control.yaml
chown -R ovgate: /var/lib/ovgate/control
systemctl start ovgate-control
if ovgate tenant list --connect-timeout 15s | grep acme; then
  echo "OK: the restored control node lists the tenant"
else
  echo "BUG: /var/lib/ovgate is $(stat -c '%a %U' /var/lib/ovgate), and the restored node does not start: $(journalctl -o cat -u ovgate-control | grep '^ovgated' | tail -1)"
fi
""")
