# A log that cannot stop its process

## Problem

With the reader of stderr stopped, a gateway of fc94469 refused sessions while it was `ready`, because each attempt wrote its audit record first. With the reader gone, SIGPIPE ended it, and `forward` too. Only the records of closes had a queue (`commands.TestGatewayOutlivesTheReaderOfItsLog`, `TestForwardOutlivesTheReaderOfItsStderr`).

## Options

All but the last were only reasoned about.

| Option | Result |
| --- | --- |
| A queue for the attempts too | Any other record still blocks, such as the one before a verdict. |
| A non-blocking stderr | The flag is shared with other processes, and a pipe's 64 KiB lose records in every burst. |
| zerolog's `diode` | It bounds records, not bytes, and its `Close` waits for a blocked output. |
| One queue of 24 MiB under all records | Chosen. It replaces the audit log's queue. |

## Costs

- A SIGKILL loses the records that are still queued, which are those of the last moment unless the reader is behind.
- An event loop now formats the record of a close itself.
- etcd's fatal records are followed by an exit, so they become a panic with the same text.
