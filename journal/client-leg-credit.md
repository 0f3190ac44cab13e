# Credit in both directions

## Problem

The design limits only the data toward the client by credit, and leaves the other direction to TCP's back pressure.

## Why that deadlocks

Found by reasoning, before any code. With an echo server: the guest stops reading because its writes are blocked, the gateway stops reading the client, and the client's Credit frames, which would unblock the guest's writes, wait behind its own data. A Reset frame waits in the same place.

## Options

| Option | Result |
| --- | --- |
| A second connection for control frames | Two descriptors and two handshakes for each session. Rejected. |
| The gateway reads ahead without a bound | Unbounded memory. Rejected. |
| Credit toward the guest too | Chosen. Both ends always read their socket, and the event loop has no "stopped reading" state. |

## Window size

One type, `frame.Window`, sizes the client's receive window, the gateway's, and the TCP window of the guest leg. It doubles when a whole window passes in under 500 ms and the buffer is less than half full, so it needs no round-trip estimate, and neither a slow reader nor a slow sender grows it.

Credit cannot be taken back, so an idle session keeps the window that it once grew. The gateway's memory budget therefore counts growth and not the bytes in the buffers. When it is spent, new windows stop at 256 KiB.
