# No master connection without a scope

## Problem

OpenSSH gives a shared connection to every command that names its control socket. Four repairs had each closed one way to a socket whose name lacked the tenant, and the test of the clients found more: a `ControlPath` above the first block, the flag `-S`, and `--share-connections` with another `OVGATE_TOKEN`. Ansible passes `-o ControlPath` to plain `ssh`, which outranks any file. In each case a command ran in another tenant's VM with status 0.

The earlier repairs tried to choose the path. That cannot work, because the command line always wins. No code of ours runs while a socket exists, but the `ProxyCommand` always runs before one is created.

## Rule

`connect --ssh-host` finds the ssh that has started it, and asks `ssh -G`, with that process's own arguments, whether it will start a master. It lets that happen only if the socket's name starts with the digest of the token, tenant, VM and session settings that `connect` itself uses. Only `ovgate ssh` builds such names. The check also covers a login between the two programs' reads of the configuration.

## Options

| Option | Result |
| --- | --- |
| Check in `connect` whether a `ControlPath` precedes the block | It misses the command line and included files. |
| `Match exec` in the blocks | It cannot outrank the command line, and other readers of the file reject it ([static-ssh-blocks.md](static-ssh-blocks.md)). |
| Remove the sockets at each `login` | That was the design of `--share-connections`. It misses `OVGATE_TOKEN`, `OVGATE_CONFIG` and edits of the file. The flag has no effect now. |
| Refuse every master without a scope | Safe, but Ansible would fail with its defaults. Chosen only for `ControlMaster yes` and `ask`, whose later commands, such as `-O exit`, need the socket. |
| Unlink the socket after ssh has created it | Another command can connect in between. |
| Put a file at the path first | ssh links its socket into place, and continues without sharing at `EEXIST`. But the next ssh unlinks the file as a stale socket. |
| Put a directory at the path first | Chosen. ssh cannot unlink it. Each session keeps a file in it, so the last one's `rmdir` removes it. A killed proxy leaves a directory, which only prevents sharing at that path. |

Only the last option was built. The others were rejected by reasoning.

## Cost

Ansible and editors that use plain `ssh` pay for a session and a key exchange for each command, and see one warning of ssh. Each connection runs `ssh -G` once more, and so the user's `Match exec` commands. The table has the median time of `ssh` to a closed port, which is the setup without the key exchange. Each figure is of 20 commands, with the two versions in alternation on three cores of a busy machine.

| Query | 0.2.0, three runs | This version, three runs |
| --- | --- | --- |
| Before the dial (first attempt) | 29.8, 33.2, 31.9 ms | 41.7, 41.4, 45.0 ms |
| During the dial (chosen) | 29.0, 29.9, 35.8 ms | 31.5, 33.5, 39.2 ms |

Twelve parallel loops, half with each of two tenants' tokens, ran 72 commands with Ansible's options and one `ControlPath`. With 0.2.0, 30 reached the wrong tenant in each of two runs. With the rule, none did.

## Limits

- A master that an earlier version has started keeps its socket until it ends. `login` and `logout` still [remove those of `--share-connections`](bugs/ssh-login-keeps-master-of-last-release.md).
- A `ProxyCommand` without `--ssh-host` is not checked. `connect` may also run in a `Match exec` or `LocalCommand`, where `ssh -G` would recurse or the check would be wrong.
- The proxy recognizes the client by the name `ssh` of its executable.
- The rule also covers [an ssh whose proxy is that ssh](bugs/ssh-jump-shares-tenants.md), unless the proxy is an `ovgate ssh` that uses an open master, and so runs no `connect`.
- The code that reads the parent's arguments on macOS compiles, and has not run.
