# Whom an agent asks before it resets a moved session

## The problem

An agent with a full record asked every gateway that had ever claimed with the connection's address. After an upgrade, that is every successor. So one successor's crash waited for each other one that was silent at the host: 5.4 s after two crashes 2.3 s apart, and until the end of a partition. P3 promises 5 s.

## Options

| Whom to ask | Judgment |
| --- | --- |
| The address's claimants | The bug. Its protection was also accidental: a successor was asked only if it had claimed some other session of that address at that host. |
| Nobody | Resets a session that has moved during a pause, if its previous holder crashes. |
| The address's claimants, with a timeout | A successor that is cut off for a second loses sessions that it has claimed. |
| The gateways with an undecided claim on that connection | Chosen, as `conntrack.PendingClaims` |

A full record lacks no grant, so only a successor without a grant can hold the session. A holder retires only after that grant, the successor's verdict or the claim's timeout, which ends the session. The remaining loss is the documented one: the holder crashes after its commit, and no claim on that connection arrives before the verdict. A successor that is cut off from the host is now exposed to it for each connection, and before only for its first with an address.

## Removing a claim

- A grant or Superseded removes the session's claims up to the fence's term. Removing by gateway would be wrong: a late claim of term 2 would erase the same gateway's term 4.
- A migration's source never sees the grant. Its entry expires an hour after the last repetition, and costs at most a question if the VM returns. A `--host-timeout` above an hour, with a partition as long, therefore falls under the documented loss.
- Beyond 131,072 entries, a claim is stored by gateway and address, which is the former rule. Dropping it would lose sessions instead of time.

## Results

`TestTransfers` uses the real type, with unchanged invariants. 400 seeds pass, with 108,297 transfers and 46,266 resets by agents.

| Before the crash | Second fault | Guest's reset before | Now |
| --- | --- | --- | --- |
| Nothing | Partition | None in 10 s | 3.2 s |
| A migration | Partition | None in 10 s | 3.1 s |
| The agent's restart | A crash 2.3 s later | 5.4 s | 3.1 s |

The last row needed no further rule, since a moved session is claimed again after each gap. Under plain QEMU, two sessions that had moved and then migrated were reset within 5 s of their holder's crash.

## Not done

A session that has never moved makes no claim, so its record keeps a gap after a restart or a QEMU migration. Its reset waits for a silent gateway that has stored another session of that address. A gateway that has committed any transfer could claim all its legs after each gap. But each of those would then have a fence, which drops its packets for a round trip after every later gap and fails on an agent of 19bcf43. That was not built or measured.

## The client's search after a crash

With one gateway, the search for a successor delayed the client's reset. The control node's list was empty, and an empty list waits up to 250 ms for the other nodes, here the dead gateway itself. A client that was present at a crash now leaves that endpoint out, unless a new process has answered there. One that was away still asks it, since the machine may have rebooted.

| Client's reset in `TestGatewayLossResetsBothEnds/1_gateways`, frozen or lost | Quiet | One core with 16 busy loops |
| --- | --- | --- |
| Before searches | 3.12 to 3.30 s | 3.50 to 3.71 s |
| With the wait | 3.32 to 3.51 s | 3.67 to 4.42 s |
| Without it | 3.23 to 3.26 s, in one run | 3.60 to 4.00 s |

The first two rows are three alternating runs each, and the last was measured afterwards. A silent second gateway still costs the search's timeout of 500 ms.
