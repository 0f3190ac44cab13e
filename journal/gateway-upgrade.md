# Upgrading a gateway in place, and testing the deployment guide

## Two processes on one machine

The new process needs its own ports while the old one drains, which can take days.

| Option | Judgment |
| --- | --- |
| A port offset, which is the systemd instance name | Chosen. One configuration file, and ports that a firewall and Prometheus can list. |
| Port 0 everywhere | Works already, but no firewall rule or scrape target can name the ports. |
| `SO_REUSEPORT` | Reasoned about only. A ticket names one incarnation, and the kernel would give its connection to either. |
| Two fixed slots | Reasoned about only. A rollback during the drain needs a third process. |

The unit is `Type=notify`, so that the old process is stopped only after the new one accepts sessions. It has `TimeoutStopSec=infinity`. `SendSIGKILL=no` was left out: with no timeout it changes nothing, and it makes systemd refuse a start while any process is left in the unit.

## What writing the guide found

- The gateway's default client port, 7444, was the control node's cluster port. The help of `gateway` and `host` gave the store's port, 7445, for `--controls`. A test now compares the help with the pages.
- `go install PACKAGE@VERSION` has no main module, so the `godebug` line of go.mod does not apply. The main packages repeat it, and the test reads it from each binary.

## The test

`test/deployment` runs the shell blocks of `docs/deploy.md` themselves. Each machine is a network, mount and PID namespace with in-memory overlays on `/etc`, `/usr` and `/var`, so `dpkg --install` really runs and leaves nothing behind. A stand-in for `systemctl` applies the installed unit's command, user, capabilities and notification. A real systemd has checked only the units' syntax; their sandbox settings and restarts have never run.

In CI both versions have the same source. One run took c7cbec8, with the later packaging files, as the old version and bfdbb8c as the new one; published services lie between them. Four sessions stayed open through the upgrade or the rollback, with a longest gap of 326 ms at blackouts of 300 ms.

Debian 12 has etcd 3.4, so the test of an external etcd builds the server from the module in go.mod.
