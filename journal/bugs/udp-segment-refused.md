# Messages were dropped where Linux refuses UDP_SEGMENT

**Found by** reading the code, in the independent check.

**Symptom.** On an IPsec route, or before Linux 6.11 on a device without checksum offload, `sendmmsg` fails with EIO for a message of several datagrams. The sender counted it and dropped it. This was not reproduced on a real route: the test kernel has no IPsec, and accepts such a device.

**Fix.** After EIO, the message's datagrams are sent singly.

**Cost.** On such a route, each of these messages takes a failed system call and some allocations. That was not measured.

**Test.** `TestSegmentsLeaveSinglyIfOffloadIsRefused`, which injects the error.
