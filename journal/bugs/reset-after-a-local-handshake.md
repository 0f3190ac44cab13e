# A published client on the gateway's machine was reset after its handshake (open)

**Found by** the independent check of client histories, as a lead.

**Symptoms.** 18,000 clients connected over loopback, and each wrote one byte at once. In 1 of about 70 such runs, one client was reset.

**What the record shows.** It is no refusal. The gateway admitted all 18,000 sessions and closed none, and the guest accepted them all. The client's byte never arrived. So the RST came from the gateway's kernel, while the accepted socket stayed open.

**Suspected cause**, without a capture. Behind the SYN gate, a local client's handshake runs on the gateway's processor, while the client wakes up and writes on another. Its segment can then look for its socket just as Linux replaces the request socket, and reach the listener. A network device delivers one connection's packets on one processor.

**Reproduction.** A C program with only the gate's two filters had 3 resets in 388,000 connections, and none in 96,000 without them. With the gateway, `stream/local_client_reset_after_handshake.py` had one in 305,000.

**Failed attempt.** The listener's filter dropped segments with data, so that none could draw a RST. But a new socket inherits the filter until its accept, so nearly every first write waited for a retransmission: 5 connections a second instead of 10,000. Letting local clients bypass the gate was not built, because a frozen gateway would then leave them without a reset.
