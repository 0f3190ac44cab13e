# Static blocks in the ssh configuration

## Problem

The block of 19bcf43 decided at each run of `ssh` whether a host was an alias of a VM. Its `Match exec` lines ran `ovgate`, which read its caller's command line and ran `ssh -G` two to six times. Six entries in `bugs/` repaired it, and these faults remained:

- go-git's parser rejected the whole file, paramiko needed `invoke`, and ssh failed for every host with a missing `SHELL`.
- Windows used `Match final`, which gave other hosts the settings of their `HostName`.
- libssh sent an alias with its own proxy to the block's tenant.
- The code for macOS had never run.

The common cause is that the file has many readers, and they agree only on `Host` lines and fixed values.

## Options

| Option | Result |
| --- | --- |
| Another `Match` line for each reader | That is how the block grew. |
| One static block at the top | It overrides a proxy that the user adds later, which may select another tenant. |
| Two static blocks, with `ControlPath none` | No shared connection is ever wrong. But editors and Ansible depend on sharing. |
| Two static blocks, with a `ControlPath` that has the scope | Chosen at first. It is now the flag `--share-connections`: see below. |

To find the aliases, `ssh -G` for each name would be exact. It would run the user's `Match exec` commands for every host, and cannot resolve a pattern such as `Host vm-*` with `HostName %h.ovgate`. So the command reads the `Host` sections and `Include` lines itself, and resolves a pattern as if it were a name. It misses aliases in `Match` sections, which then fail with an unknown host. Two wildcards that overlap only in part, such as `vm-*` and `*-old`, were not separated at first. With a general proxy in the file, that sent `staging-db.ovgate` to the blocks' tenant although `Host staging-*` had its own proxy. The intersection of two patterns with one `*` each is such a pattern too, so it is now resolved like the user's own. Patterns with several `*`, and names in which the two fixed parts overlap, are still not separated.

## What the plan had missed

- **A general proxy.** With `ProxyCommand` last, `Host *` with a company's `ProxyJump` would have captured every VM. `commands.TestDeveloperUsesOpenSSHTools` has such a file. The line now goes into the first block if a setting of the file would override it.
- **Last does not stay last.** People append to the file. A name `VM.ovgate` with its own proxy below the last block gets the block's proxy until `config-ssh` runs again.
- **A fixed scope outlasts a login.** The socket would have carried commands into the previous tenant. A `ProxyCommand` that refuses another scope would break every daily token renewal, and is not even run while a socket exists. So `login` removes the sockets of its configuration file, whose digest starts their names.
- **The environment.** No token of `ControlPath` follows `OVGATE_TOKEN`: `${NAME}` is an error if the variable is unset. So plain `ssh` with `ControlMaster` shares a connection across values of that variable, which 19bcf43 did not. `ovgate ssh` computes its path at each run, and is right. Only `ControlPath none` would end this.
- **A proxy in a `Match` section.** It can lead a name to another tenant's VM, and that connection got the scope's socket. The blocks cannot tell which names it applies to, so such a file gets `ControlPath none`.
- **Pinning the `ProxyCommand` to the scope does not replace `ControlPath none`.** If it ignored `OVGATE_TOKEN`, that variable would select the wrong tenant even without `ControlMaster`. If it refused another token, a command that finds a socket would still not run it.
- **The old block outlasts the upgrade.** Without its hidden flags, every `ssh` would print errors, and its negated check would override an alias's own proxy. The flags stay, and the new reader answers them.

`%n` in the socket's name would separate all aliases, but a name of 63 characters exceeds a socket's path, and ssh then fails. The blocks therefore use `%C`, and select the VM by `%h`, which libssh and paramiko expand too. A name `VM.ovgate` with an address as its `HostName` keeps `%n`, and gets no socket.

## Never the wrong tenant

The static blocks left four ways into another VM, none of which 19bcf43 had.

**Sharing.** A path that follows the environment was sought again. `${OVGATE_TOKEN}` is an error while the variable is unset, and would put the token into a file name. `%C` has no proxy. A `ProxyCommand` does not run while a socket exists, and neither does `KnownHostsCommand`. Only `Match exec` runs before the socket is opened. So `ControlPath none` is the default, and each plain `ssh` pays for a session and a key exchange. The scoped path remains behind `--share-connections`. The flag is not remembered, so a forgotten flag costs only time.

**Overridden proxies.** One rule replaces the cases: the blocks never take a name from a proxy that the user has given to some hosts. `checkProxies` intersects the patterns of each managed `ProxyCommand` with those of each later proxy. `config-ssh` applies it to the text that it is about to write, and the `ProxyCommand` to the file as it is then, which covers lines that were appended since.

| Option | Result |
| --- | --- |
| Check only the name of the present command | The `ProxyCommand` has only `%h`, which an alias shares with its VM. So one overridden proxy fails every host of the blocks, until `config-ssh` runs. |
| Refuse every `Match` section with a proxy below the blocks | Refuses the common `Match host *.corp.example`. The criteria `host` and `originalhost` are read instead, and every other one counts as true. |
| Move the last block to the end at each run | Options below it apply to all hosts, and would join the preceding section. It also helps only at the next run. |
| Exclude the intersection of two patterns | It needs several patterns if their fixed parts overlap: `test.*` also matches `test.ovgate`. The blocks now exclude the user's own pattern. |

**Letter case.** `%h` is in lower case. That looked harmless, since a tenant's names must differ in more than case, but fc94469 accepted `db` and `DB`, and `ssh DB.ovgate` reached `db`. libssh and paramiko lack `%n`, so the blocks' `connect` tells the broker that the case is lost, and the broker refuses such a name. A broker of 19bcf43 ignores that field.

## Tests

`internal/cli/sshconfig` compares all of `ssh -G` before and after, for eight ways to save one file, and asks libssh 0.10, paramiko 2.12 and Net::SSH 7.0. The parser of go-git (kevinburke/ssh_config 1.2.0) was checked once, outside the tests.

`--share-connections` was removed later, and the check of overridden proxies now considers only the present command's host: see [ssh-master-guard.md](ssh-master-guard.md) and [bugs/ssh-later-proxy-fails-every-vm.md](bugs/ssh-later-proxy-fails-every-vm.md).
