# A transferred session stalled for 11 s after its VM left a cut-off host

**Found by** the independent test of the hosts, with libvirt and a guest that drops ICMP.

**Cause.** Under QEMU, the source sends its copies of the guest's segments through the tunnel. The destination recognized them by their destination address, which had to be the gateway's ingress address. A transferred session keeps another gateway's address, so its copies were dropped.

**Fix.** The source marks a copy with a hop count of 255, which no forwarded packet reaches. A destination of 0.2.0 treats that value as before, and a new one still recognizes the unmarked copies of 0.2.0. The VM's address would have needed no mark, but the data path does not know it before the resume.

**Test.** `host.TestDestinationKeepsAGuestsCopyForAnyGatewayAddress`.
