# A published client's small writes stalled after a migration

**Found by** the independent tests of streams and of histories under faults.

**How it showed.** A client that wrote small messages through a pause stalled 3 to 28 s after the resume. So did an upload whose window the gateway had taken back.

**Cause.** The gateway's kernel dropped bytes that it had advertised, and the client backed off for the rest of the pause. An open window does not end that backoff. There were three reasons:

1. Linux rounds a scaled window up, so small segments never close it.
2. Reclaim shrank the buffer below a window of megabytes, which TCP cannot take back.
3. Linux advertises its window at the memory cost of earlier segments. After a bulk transfer that is less than even a compacted queue of small segments takes.

**Fix.** The listener's window clamp of 65,535 bytes gives a window scale of 0, which removes 1 and 2. For 3, `SO_BUF_LOCK` unlocks the buffer: the kernel then grows it by exactly the overhead, and leaves no free space that would open the window. The leg reads the buffer's size at each event, reserves the growth from its tenant's account, and returns it when its timer finds the queue empty. If the account refuses, it locks the buffer, and the kernel compacts the queue.

**Failed attempts.**

- A scale of 0 with a locked buffer still dropped data in 1 to 3 of 28 write patterns, all of kind 3.
- Unlocking only while the leg has no credit failed 4 of 7 runs of the test, which has bursts of small writes.
- Shrinking the buffer at each read failed 1 of 15 runs under load: setting a size locks the buffer until the next system call. A sleep of 2 ms between the two made it 2 of 3.
- By reasoning, a larger locked buffer only moves the drop, since the kernel advertises all of it. Keeping the scale needs unbounded memory for 1, and an idle window that can never be taken back for 2.

**Cost.** A published upload gets at most 64 KiB per round trip: by calculation 26 Mbit/s at 20 ms. Over loopback it fell from 10.1 to 10.3 Gbit/s to 6.9 to 7.0. Downloads and TLS clients are unchanged. Each read has one more system call. Before Linux 5.14, kind 3 remains possible.

**With a spent account.** With `--memory-mib 256` and 400 such clients, two pauses of 7 s gave 42, 9 and 0 stalls of over 2 s in three runs. The default budget gave none. Raising a locked buffer to just above an estimate of its compacted queue gave none either, but on a bare socket it only moved the drop to its limit, so it was not kept.

The drop moved because the kernel advertises what compaction frees. The leg now also clamps the window to two segments, and unlocks the buffer once the client has used up the larger window, so the last segments can exceed it. Each of the two steps takes up to a sixth of the buffer without a reservation: 24 KiB in all at the initial size, or 96 KiB of a session's 160 KiB. A client that takes more is locked again. The script's drops fell from 102 to 105 in a run to 0 to 2, and its stalls from 1 to 7 to none. The clamp needs `tcpi_rcv_wnd` of Linux 6.2.

Some kernels set `rcv_ssthresh` to the present window at each `TCP_WINDOW_CLAMP`, so a closed window would stay closed. The leg now restores the clamp only with an empty buffer. That comes from reading the kernel's patches, and was not run.

**The remaining drops.** A trace showed `tcpi_rcv_wnd` near 350,000 at the drops in locked buffers. The kernel raises the clamp with an unlocked buffer, and without a window scale it limits only the header's field. It then keeps advertising 65,535 bytes until the larger window is used up. The leg now lowers the clamp again at each event, for one more system call. The test with 400 clients had 8 drops in nine runs before, and 1 in twenty after. An upload had 5.7 to 6.2 Gbit/s before and 5.9 to 6.2 after. The kernel can still open one larger window within the read that raises the clamp. A buffer for all of that window would exceed the memory budget.

**Test.** `clientleg.TestUploadLeavesNoLargeWindowOpen`, and `published.TestPauseDropsNoAdvertisedBytes`, which had 13 drops without the fix. `TestPauseWithASpentBudgetDropsFewAdvertisedBytes` had 67 to 112 in four runs without the clamp, and 0 or 1 in sixteen with it.

**Measured cost.** `make bench` with one run of each row, three times for each version in turn, on 32 idle cores: `published_bulk_upload` fell from 11.9 (11.8 to 13.7) Gbit/s per core on 4926c63 to 8.7 (8.4 to 9.3). The ranges of `round_trips`, `bulk_upload`, `bulk_download` and `published_round_trips` overlap. The version measured also had the other fixes of this release.
