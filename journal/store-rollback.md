# Decisions across a rollback of the store

## Problem

The store can go back in time: by a restore, by the old disk of a single member, or by the loss of a majority's disks. Gateways keep running meanwhile. At fc94469, scripts on a simulated cluster showed:

| Input | Result |
| --- | --- |
| Restore of a backup with a finished drain | Its expired deadline reset all 8 sessions of that gateway |
| Restore of a backup from before a drain | The gateway kept the drain, which the store did not have, and reset 11 sessions |
| Drain after an old disk | Confirmed and ignored; a published session opened 25 s later |
| `drain --wait` after a restore, with the gateway cut off from the control nodes | "has no sessions", with 10 open |

Reading for the same kind found five more. A gateway's overlay revision only rose, so it claimed coverage of overlays that it had never seen. A snapshot without a host made gateways forget a host that they heard. Public ports that were assigned after the backup were free for other tenants. A restore undid removals, but only in the store. An external etcd that went back under running control nodes left their copies as they were.

## Ordering drains

Only the last option was built. The others fell to counterexamples.

| Option | Why not |
| --- | --- |
| Follow the feed without any comparison | An old disk brings back a canceled deadline. |
| Also ignore a deadline that has passed | `--deadline 0s` has always passed, and a canceled one may still be ahead. |
| Remember the canceled decisions, and bind a deadline to incarnations | A gateway that was cut off during the drain and saw only the undrain remembers nothing. |
| An ID for each history | A member cannot know that its disk is old, so each cold start would be a new history, and would cancel valid deadlines. |
| A timestamp in the existing `revision` field, which would repair old gateways too | An old control node overwrites it with a small revision. After a rollback of the program, gateways would ignore every drain. |
| A hybrid clock in a new field | Chosen. |

A decision gets the control node's time, raised above the stored decision and those that the node's incarnations report. A gateway keeps the newest and reports it, and the store adopts it. A restore counts as a decision on every node, and drops all deadlines. So an old disk undoes no drain or undrain, and a restore undoes all. Wall clocks decide only if the gateway cannot be asked, or against the time of a restore. A drain from an old control node has no time, and applies unless its deadline precedes the current decision.

## Overlay revisions

A gateway now reports the revision of its last complete snapshot. Until it has a new one, its report may come from another history. Requiring a new snapshot would add its transfer to every cold start. Instead, such a report counts only for the overlays that the store had when the broker opened it.

## Unknown incarnations

Control nodes adopted only the gateways that they heard. They now ask four random hosts and four gateways each second for the gateways that those hear. The feed could carry that too, but a host notices a lost control machine only after 15 s. A drain is not confirmed, and `--wait` does not end, until six rounds have run after a start.

The first version waited 1.5 s and asked once a second. It passed its test twice and then failed: the first round could run before the hosts were loaded, and the second only exchanged registrations. Rounds now start after the loading, and are counted.

## First start or loss

With all data directories empty, fc94469 created a store in which the deleted first operator token worked.

| Option | Verdict |
| --- | --- |
| A flag for the first start | Breaks the documented installation, and stays in configuration files, where it permits every later loss. |
| Credentials that permit a creation only for some time after `init` | Fails both for a late installation and for an early loss. |
| Evidence from running gateways alone | Absent after a power failure of the whole site. |
| A marker beside the credentials alone | Absent on replaced machines, and cannot be written to a read-only secret. |
| Both, and a one-time command wherever the marker cannot be written | Chosen. |

A node listens for gateways for 3 s before it agrees to a creation, but no longer than its CA is old, so a simulated cluster starts without a delay. A member that objects reports its replica as damaged, which stops members of the old version too. One case remains: new control machines with fresh credentials while no gateway runs. That is the same sequence of steps as a first installation.

## The gateway's own copy can be the old one

A later review cut a draining gateway off from the control nodes and ran `undrain`. The command succeeded, and the gateway reset all 5 of its sessions at the canceled deadline. An undrain that waits for the gateway would have been truthful, and would have saved no session. A reset cannot be undone and a late one only costs time, so a gateway now enforces a deadline only within 3 s of a contact with the store's quorum. An undrain that it misses in those 3 s is still too late. Late locations do not count, or a migration storm could postpone a drain.
