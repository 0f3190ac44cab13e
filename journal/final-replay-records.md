# Carrying replay records through restarts and QEMU migrations

## The problem

A replay record lived in one attachment's memory, and only the API's handoff carried it, up to 4 MiB. So a patch wave under QEMU or libvirt, or an upgrade of the agents, lost the sessions of a gateway that crashed at that time, and later those of every client that had stopped reading.

A record may be used only if, with the present table, it covers every packet that the guest has received and every grant. An outdated one understates the guest's acknowledged bytes and the term.

## Options

| Option | Judgment |
| --- | --- |
| The live holder refills the new record | It also covers a killed agent, but not the case in which the holder is dead, which is the one that loses idle sessions too. Not built. |
| The source sends its records at the guest's stop, as it does the connections | The guest may continue and stop again under the same offer. If the second list is lost, the destination has an outdated record and cannot tell. Not built. |
| The destination fetches them after the guest has run (chosen) | The source answers only with records of a disconnected guest, to the offer's host, and to one fetch. A request also tells a source that has missed the stop. |
| The destination waits for them before it delivers a packet | It would lengthen every stall, and a dead source would add a timeout. Not built. |

So the records arrive late, and the table joins them with what it has seen since. It takes the fence only if it has granted nothing on that connection, and otherwise only the bytes. A record whose stream has advanced by 20 MiB takes nothing, since after 4 GiB the numbers would be near each other again.

During the fetch, the table gives no final answer for lack of a record: not to a successor, not to a claim that needs a fence, and it resets no guest whose fence says that it had a record. That flag uses a reserved byte of the fence, and keeps the 5 s of sessions without failover. The wait ends after 10 s without a byte.

## A restart

| Proof that the file is from the directly preceding agent | Judgment |
| --- | --- |
| The next agent deletes it | An old disk brings it back, and an agent of 0.2.0 does not delete it. |
| An age limit | 4 GiB take a few seconds, so no useful limit is a proof. |
| A token in `/dev/shm` or the kernel's keyring | Containers lose or refuse both. |
| Deletion, and the inode and ctime of the state file (chosen) | Every agent replaces that file, and no copy has its ctime. |

The guest must also be the same: the same QEMU process, or an attachment at no later epoch.

## Rollbacks

A source that continues its guest cannot know whether a copy has run on the destination. Its record is right for its own copy, but the client may have bytes of the other. So a final record carries the end of the guest's bytes, and serves no client beyond that until a gateway's claim. A successor also refuses a client whose upload is acknowledged beyond the record.

The same two checks meet a file system snapshot, which keeps inode and ctime. Only a session that has advanced by a multiple of 4 GiB since, to within the record's size, would pass them, and [a note beside the socket](bugs/snapshot-returns-replay-records.md) now prevents that.

## What cannot be carried

After SIGKILL of the agent, with the holder dead too, the bytes that the holder had acknowledged and the client lacks exist nowhere: the guest has discarded them, and both processes' memory is gone. No protocol can recover them, unless the record is outside the process before each segment is forwarded. A shared mapping could do that. It needs a crash-consistent layout for up to 512 MiB on the packet path, and was not tried. The session ends with `gateway_lost`.

A destination whose agent was killed during the migration fetches nothing, because it cannot tell whether its predecessor has delivered packets. After an orderly exit [it can](bugs/events-during-a-fetch-drop-replay-records.md).

## Cost

Each QEMU or libvirt arrival costs one request and its answer, and the fast path starts only after those. With records, the source sends them in bursts of 40 KiB for each round trip, and keeps them until the fetch ends or for 5 minutes. An orderly exit writes and syncs them. None of this was timed.
