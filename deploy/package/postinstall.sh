#!/bin/sh
# Restarts nothing: the operator chooses the order, and a gateway process must drain beside its successor.
set -e
getent passwd ovgate >/dev/null || useradd --system --user-group --home-dir /nonexistent --shell /usr/sbin/nologin ovgate
install -d -m 0700 -o ovgate -g ovgate /etc/ovgate/credentials
if [ -d /run/systemd/system ]; then
  systemctl daemon-reload
fi
