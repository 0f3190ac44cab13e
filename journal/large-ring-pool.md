# Pooling large queue buffers

## Problem

`scenarios.TestPausedVMBlocksAnUpload` measures the gateway's peak memory during one upload, whose window is at most 16 MiB. The first guess for a growth of 93 MiB was the netstack engine's packet copies, and the test's limit went from 64 to 128 MiB. Then the native engine grew by 152 MiB.

A queue returns its ring whenever it is empty, and a `sync.Pool` keeps one item for each processor that no other can take. An event loop moves between processors, so it can leave a ring of each size on each one.

## Decision

Rings of 1 MiB and more go into one shared list of weak pointers, which the garbage collector empties. Smaller ones stay in `sync.Pool`. Keeping a spare ring in each queue was rejected by reasoning: it costs every idle session a field.

Three runs each, at the same time, on a loaded 32-core machine:

| Engine | Growth before | Growth after | Last 512 MiB before | After |
| --- | --- | --- | --- | --- |
| `native` | 67, 100, 117 MiB | 39, 39, 40 MiB | 1.0 to 1.7 s | 1.4 to 2.0 s |
| `netstack` | 88, 115, 144 MiB | 87, 92, 94 MiB | 1.8 to 3.4 s | 2.0 to 3.2 s |

The times overlap, and the load was too uneven to rule out a small cost.
