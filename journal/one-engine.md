# One engine

## Problem

The gateway had two TCP implementations for the guest leg behind an interface: our own, and gVisor's netstack. The netstack engine had lost every comparison (`native-tcp.md`), and the overload protection could not see its queues. Each change to a session's end or to the sender would have been written and tested twice.

## Options

| Option | Result |
| --- | --- |
| Keep both, and change only the default one | Rejected: a documented setting would break promises that the default keeps. |
| Remove netstack, and keep the interface for the loop's tests | Rejected: a scheduler for all connections of a path needs more of TCP than the interface showed. |
| Remove both | Chosen. **fc94469 is the last commit with the netstack engine.** |

## Consequences

- The loop's tests had a fake engine. They now run the real TCP against a scripted guest, so they also see what TCP does with the bytes.
- gVisor and Linux remain the peers of the conformance and pacing tests, beside `internal/gateway/tcp`.
- `engine: native` is still accepted, because configuration files may have it.
- The gain from removing the indirect calls was not measured.
