# What one caller can make a node hold

## Problem

100 requests that stop 2 bytes short of 4 MB held their bodies without a time limit. A limit on each request, and one on their rate, bound neither their number nor their sum. The other listeners had the same gap. Single runs of the tests in `test/controlplane/input_test.go`:

| Input | fc94469 | Now |
| --- | --- | --- |
| Those requests from a member, an admin or a host: heap | 465 to 522 MiB | 13 to 53 MiB |
| 6,000 unfinished ticket requests without a token: goroutines | 6,146 | Under 5,000 |
| 500 silent connections each to a gateway's API and metrics: descriptors | 1,028 | At most 256 |

## Options

- **A lower size limit** would have fixed the member alone, and broken large deletions by an admin.
- **A semaphore for all callers, or `netutil.LimitListener`,** bounds memory, but the caller that fills it stops all others.
- **Chosen:** before authentication, a full listener ends the oldest connection or request of the source that has the most. After it, each caller has a budget of bytes and requests, charged by `Content-Length` before the body is read. A tenant's members and its admins have separate budgets, so that an admin can delete an abusive token.

Two drafts were wrong. A limit of 256 connections for each address would have refused a fleet behind one NAT address. And requests that wait with unread bodies fill the HTTP/2 window of their connection, so that the admitted ones cannot finish. Only requests of up to 16 KiB wait now, after their bodies are read.

The HTTP/2 window is 64 KiB instead of 1 MiB, since 4,096 connections may each fill it. That limits an import to 640 KB/s at a round trip of 100 ms (computed).

Two bytes of Protobuf can decode to over a hundred, so the nodes' listener also counts fields. The management API [counts list elements](bugs/operator-request-exhausts-memory.md). `vm import` limits the file, each row and the number of rows, and `restore` each line.
