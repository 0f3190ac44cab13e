# The agent hid corrupted bytes from the TCP checksum

**Found by** the independent test that was based on reports about similar systems. With one byte changed in 19 tunnel messages before the UDP checksum, the guest read 19 wrong bytes.

**Cause.** The agent coalesces segments for the TAP device, and marks the frame as needing no verification. It had verified nothing. Three other places computed a new checksum over unverified bytes: the segmentation of a guest's packet without offloads, that of a retransmitted copy, and the clamping of a SYN's MSS.

**Fix.** `CountCoalescible` verifies both checksums, and a corrupted segment goes alone, so the guest drops it. The segments of a corrupted packet get wrong checksums. The clamp updates the checksum incrementally.

**Cost.** One more pass over each coalesced byte in the agent. It was not measured. Bytes whose checksum the guest leaves to the device have none until the agent computes it.

**Tests.** `packet.TestCorruptedSegmentIsNotCoalesced`, `packet.TestRewritingPreservesTheChecksumsValidity`, `datapath.TestSegmentationKeepsAGuestsWrongChecksum`.
