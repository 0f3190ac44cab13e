# Telling a guest from an earlier copy of it

## The problem

A guest that continues from an earlier state sends other bytes under sequence numbers that the gateway has delivered. Three fixes inferred that from locations: [a withdrawn epoch](bugs/rollback-splices-a-stream.md), [each host's last run](bugs/placement-splices-a-stream.md), and [a source's exit](bugs/placement-resets-a-returned-vm.md). Seven triggers remained, and the second fix reset sessions without a rollback. No history can be complete, because a state file can be restored anywhere.

## The rule

The guest carries the evidence. Three of its values never go back, and its answer to an unacceptable segment shows them without changing them:

| Value | Shows | Erased by |
| --- | --- | --- |
| RCV.NXT | Lost input | Nothing: the gateway has discarded those bytes |
| SND.NXT | Lost output | The earlier copy's own writes |
| TS.Recent, as its echo | Lost output, whatever has been written since | The gateway's next acceptable segment |

So after a move that no pause has announced, the connection stays paused, and sends only a byte that ends before SND.UNA. A segment that is not behind ends the check. A bare ACK that is behind resets the session. Data that is behind is only dropped, since it may be an agent's copy of an old segment.

The echo that a guest must reach is the newest that it has sent, but no newer than the arrival of its last data. Without that bound, a keepalive answer of the discarded copy would cost an idle session.

A copy's first data can precede any new echo. So the connection keeps the time of the resume before that data, and a checksum of up to 512 of its bytes. A guest whose echo is older than that resume has had no ACK for them, so a true successor retransmits them, and the check waits for that. This applies to a placement, and to a return to a host on which a QEMU migration may have left a copy. A placement also compares SND.NXT, which a true successor fails only under a window that has shrunk. That is rare before an operator's placement, and plain use in quick migrations under loss. Any other missed pause gets the lenient check, which has only the two proofs.

A first version reset a guest that merely lacked the ACK for its first data. The independent test showed that without any rollback: 3 of 3 downloads of a guest that returned from a half-cut host, and 1 of 80 sessions whose first write on a host met a migration without an offer. The checksum was the tester's proposal.

At first every placement got the strict check, and one bare ACK failed the lenient one. The independent test of this fix then reset up to 8 of 18 sessions with a placement directly after a resume, and 1 of 18 with one on a path that reorders. So a placement on a host where the guest was heard in the last second gets the lenient check, and that decides only after four probes without a good answer. Its evidence cannot be erased meanwhile, unlike SND.NXT.

Segments from a host other than the VM's get the lenient test at all times. That protects a gateway without a history, such as a transferred session's.

## Options

| Option | Judgment |
| --- | --- |
| Only sequence and acknowledgment numbers | In the tester's download, the restored guest has written its next line before the placement, so its numbers are right. |
| The guest's own timestamps | An earlier copy's clock catches up, and then looks like a pause. |
| Compare retransmitted bytes with a checksum of the stream | Needs no timestamps, but costs time for every byte, and the guest retransmits only when its backed-off timer expires. |
| Require that the guest has every ACK | A migration without an offer loses the last ACKs of each busy download. |
| Check after every migration | It would add a round trip to each stall, and the preloaded data would have erased the evidence. |
| Delete the withdrawn epoch too | It needs no timestamps, and covers a destination that has sent one flight. It stays. |

None of these was built.

## Cost

48 bytes for each connection, two comparisons for each segment, and one field in a transfer's snapshot, which 0.2.0 ignores. After a placement or a missed pause, a connection on which the guest is silent waits one round trip longer.

## What cannot be decided

Let the discarded copy send n bytes with the echo that the earlier copy has too, and then nothing. Let the earlier copy write n other bytes. Its packets then have the numbers and the echo of a true successor that has missed one ACK and retransmits. Only the payload differs. Without timestamps, the same holds for any amount of output, so the history's rule stays for those guests. It resets their sessions at a placement after a real return. A session that has got new input on the destination could be exempt, since RCV.NXT would show an earlier copy. That was not built: a download would still be reset, and the destination's agent can forward that input to the earlier copy.

## What remains

[A second move within 0.1 s](bugs/quick-second-move-resets-a-session.md) can reset a session. A transfer's snapshot has no location, so a successor does not check a placement that falls between the freeze and the adoption. [A new process on the VM's own host](bugs/new-process-splices-a-stream.md) gets the check of a placement. `loadvm` gets [a weaker one](bugs/restore-on-the-same-host-splices-a-stream.md), since false resets of the strict check would follow a plain `stop` and `cont`. A stateful firewall in the earlier copy can drop every probe, and the session then ends at the host timeout.

## Finds in the sample's check

The independent test of the sample found two bugs.

- A segment from before the sample passed the check, because a true successor repeats only that until it gets an ACK. But so does the earlier copy, and 7 of 8 downloads were spliced. Such a segment now fails the check (`TestSegmentFromBeforeTheSamplePassesNoCheck`), which also resets a true successor that has missed the ACKs on both hosts. To acknowledge only up to the sample, and keep checking, would spare it. That was not built.
- A guest takes the ACK number of a segment beyond a hole, but not its timestamp. It then has an old echo and never retransmits the sample, so its session hung until the host timeout. [An ACK at SND.UNA](bugs/hole-in-the-input-hangs-the-check.md) now gives it the timestamp.
