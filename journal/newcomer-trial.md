# A first deployment from the docs alone

## Problem

`test/deployment` runs the shell blocks of `deploy.md`, but it was written with knowledge of the code. It cannot show a step that is missing from the prose, or two pages that contradict each other. So a reader who had not seen the source, the tests or the journal deployed the product from the README, `docs/`, the changelog and the programs' messages. The reader was a model.

## Setup

Three control nodes, two gateways, two libvirt hosts, an admin machine and a laptop, on two cores. Each had its own network, PID and mount namespaces, with overlays of `/etc`, `/usr` and `/var`, and got the package of `make dist` through `dpkg --install`. The old package was built from 19bcf43 in the same way. The guest was Linux 6.1 with OpenSSH, in QEMU without KVM, and moved by `virsh migrate --live`.

A script stood in for systemd. It ran the installed units' command lines with their user, capabilities, directories and readiness notification. It did not apply `ProtectSystem`, `KillMode` or the descriptor limit. There was no firewall, and a pipe replaced `ssh` for copying the credentials. Each verified session echoed up to 16,000 random bytes every 150 ms and compared them.

## Results

Each sequence ran once. No session got a wrong byte.

| Step | Result | As documented |
| --- | --- | --- |
| The README's first block, and `make demo`, in a fresh clone | Passed, in 16 and 15 s | Yes |
| Deploy; a tenant, its admin and a user; ssh, scp and a forwarded port | Worked, after a second import of the VM | No: the first finding |
| Three migrations under four sessions | All continued. The longest echo took 0.34 s. | Yes |
| Drain and reboot each gateway | All continued. The longest echo took 0.02 s. | Yes |
| A new laptop address after 2 s offline | All continued, after 2.0 to 2.2 s | Yes |
| Publish a service, and reload each gateway | All five continued | The setup had no steps |
| Lose a gateway's machine | The session with failover continued after 3.4 s. The other four were reset. | Yes |
| Upgrade from 19bcf43, with a migration at each step | All continued, of old and new clients and of the published port | Yes |
| Reload a gateway, and then roll back as `deploy.md` said | **5 of 16 sessions were reset** by the first old agent: those that the reload had moved | Only in the changelog and `transfers.md` |
| The rest of that rollback | The other 11, and 6 later ones, continued | Yes |
| Upgrade, reload and roll back by the rewritten pages | None of 7 was reset. The one moved session was closed first, as the page now says. | Yes |

## Findings

| Finding | Change |
| --- | --- |
| `deploy.md` imports the VM with the provider ID `i-0a41`, and then points to `libvirt.md`. That needs the domain's UUID, so the second import failed. Its example also used another host and overlay, overwrote `host.yaml`, and ran `enable --now`, which does not restart a running agent. | `deploy.md` names the UUID before the import, and `libvirt.md` continues its example. |
| That failure said "choose a name that differs in more than case; choose another name", for an identical name. | The message states the rule once. |
| The rollback in `deploy.md` had no warning about moved sessions. `TestUpgradeAndRollBack` rolls back before any session has moved. | A section with three steps, and the settings that 19bcf43 refuses |
| The changelog named ports 7480 and 7510 for an upgrade in place. A fleet that comes from 19bcf43 runs instance 100, whose reload took 7580. | Both pages allow for the offset, and `deploy.md` lists every port. |
| The block that gives a second instance its public address came after the block that starts it. | It comes first. |
| No page said how a running fleet turns on published services. `upgrade-in-place.md` said that a reload cannot change `public-address`, but it can add the first one. | Two steps, which were then run |
| The host's upgrade lacked the restart of libvirtd, and no step upgraded the admin machine. Nothing said that a gateway of 19bcf43 may drain for weeks while the upgrade continues. | Added |
| `dpkg` called the upgrade a downgrade, because an untagged build has the version `0.0.0+COMMIT`. | Documented. A release has a tag. |
| `first-connection.md` had neither a gateway's reboot nor `--failover`. `host-agent.md` said that a token reaches every port, and `transfers.md` that a crash always resets. | Corrected |
| After a fast reboot, `gateway list` showed two processes of the node. After a rebalancing, `status` counted five of four sessions. | Documented |
| The package puts all pages in one directory, so the links of the README and the changelog do not resolve there. | Not changed |

## A rollback that keeps moved sessions

| Option | Judgment |
| --- | --- |
| Roll the gateways back before the hosts | An old gateway with a new agent lets a guest with SYN cookies read a request twice ([syn-cookies.md](syn-cookies.md)). Not tried. |
| Only wait until no session has moved | A drain or a degraded gateway can move more during the wait. Not tried. |
| Roll back one empty host first | Chosen. A registered host of 19bcf43 stops all transfers, so the number of moved sessions can only fall. In the trial, a drain then moved none of four sessions, and named that reason. |

## A wrong guess

The reload with a first public address was meant to show the refusal's message. It succeeded, because the code protects only an address that clients already use.

## The changelog

It had 8,000 words, 3,500 of them single fixes of 19bcf43, and the upgrade steps were mixed with rollback steps and changes of behavior. It now has 3,700, with the steps in the order in which they are taken. Facts that only the changelog had went to the pages: the agent's `sleep` process, the spellings of a UUID, the wait of `vm place`, leading zeros, `init` without the CA's key, and the rules for symbolic links, owners and long home directories.
