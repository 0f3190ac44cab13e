# `ss -K` left an agent ready, but it received nothing

**Found by** the test that followed reports about similar systems.

**Symptom.** After `ss -K dst SUBNET` on a host, its sessions ended and new ones failed, while `/readyz` said `ok`.

**Cause.** A tunnel socket has a second descriptor with the same endpoint, which is connected so that it receives nothing. `ss -K` disconnects it. It had been bound last, so the kernel then gave it every datagram.

**Fix.** The receiving descriptor is bound last. A third one reserves the port meanwhile, so that both name it and keep it through a disconnect. Gateways and control nodes have the same sockets.

**Cost.** None.

**Test.** `TestSocketWorksAfterItsSilentDescriptorIsDisconnected` in `internal/protocol/tunnel`.
