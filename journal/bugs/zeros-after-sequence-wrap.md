# An upload had eight zeros at offset 4 GiB

**Found by** the independent test of the core. It came with the [protection against repeated requests](cookie-request-repeats.md), so no release has it.

**Symptom.** A guest that sends nothing received 4 GiB within two minutes. If the segment before that offset was lost or late, its last eight bytes became zeros, and both ends reported success.

**Cause.** The agent moved a copy of a connection's first segment back by eight sequence numbers, and filled the gap with zeros, since those numbers precede the stream. After the numbers wrap they do not, and new bytes looked like that copy.

**Fix.** The agent no longer makes up a byte. It removes the copy's first eight bytes instead, and replaces a shorter copy with an empty segment. A wrong guess can then only cost a retransmission. It also leaves a segment alone that the guest's last ACK does not cover, so that the retransmission arrives.

**Not chosen.** Ending the record after a few megabytes: an old state file brings it back. An empty segment for every copy: it can be below netfilter's window if the first flight has filled that.

**The same mistake elsewhere.** The other comparisons with a connection's first numbers apply only to a SYN or after its end. The gateway's own avoidance of a cookie repeats bytes that the guest has acknowledged.

**Tests.** `datapath.TestUploadIsUnchangedWhenItsSequenceNumbersWrap` and `packet.TestAvoidSequenceRangeKeepsBytesAndChecksums`.
