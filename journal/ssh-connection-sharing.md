# Shared SSH connections and tenants

## Problem

With `ControlMaster auto`, `ovgate ssh --tenant staging db` ran its command in the production VM of the same name, because OpenSSH names a control socket by host, port and user. The same holds for another `--config`, `OVGATE_TOKEN` or login, and for the block of `config-ssh` (`commands.TestSharedSSHConnectionsStayInTheirTenant`).

## Options

| Option | Result |
| --- | --- |
| The tenant in the host name | It breaks users' `Host db.ovgate` blocks, and a member's token does not tell its tenant without a request. |
| `ControlPath none` | Safe, but editors and Ansible depend on sharing. |
| A digest of token and tenant in the socket's name | Chosen. `ovgate ssh` reads the user's path from `ssh -G`, and keeps its directory. |

The managed block is static, so it runs `ovgate` through `Match exec` to compare the digest. After a new login, plain `ssh` shares no connection until `config-ssh` runs again. An included file that the check rewrites would avoid that, but two commands with different tokens would race for it.

An alias needs `Match final`, which makes ssh read the file a second time for every host, with `Host` lines matched against the `HostName`. A second block at the end of the file would avoid that, but miss every alias that is appended later.
