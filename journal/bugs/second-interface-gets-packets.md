# A guest's second interface got a session's packets

**Found by** the independent test of hosts.

**Symptom.** A libvirt guest dropped all input on a second interface. After 2 s of idle time, a command in a session waited for up to 3.8 s.

**Cause.** The agent's ARP request goes to every interface, Linux answers on each, and the last reply won.

**Fix.** If the interface of the guest's last IP packet answers, the other replies to that request are ignored. A changed MAC address is still adopted at once, since the old one does not answer. The preference ends after four requests without an IP packet, because an interface also answers after the address has left it. In two runs of 50 commands, the second interface got no segment and the longest delay was 0.07 s.

**Second fix.** The last reply still won before the guest's first IP packet on a host, and after those four requests. With a fixed order of replies, a guest that only answers then never got a packet again. Now the preferred interface stays in use for as long as it answers, and the address that a migration brings is preferred too. In place of the switch, each other interface gets a copy of one packet for each request, and the guest's next IP packet selects the interface. So a wrong choice costs a duplicate, and no longer the traffic.

Under QEMU, a guest dropped all input for 4 s, three times, and always that of its second interface. Its echo came 0.1 to 0.2 s late with and without this fix, probably because the order of its replies varies. So only the unit test shows the gain.

**Third fix.** The second fix withheld the copies for five requests after an attachment. But for a libvirt domain's first start, the stated address is just its first interface's. Since an ARP reply suppresses the next request, the six SYNs of a session cause only three requests, so a guest that filters its first interface would have refused its first sessions. Now only an IP packet delays the copies, and only while its interface answers. That also covers a changed MAC address whose reply is not the first.

**What remains.** Another interface that answers first is used until the preferred one does. An address that moves away from an interface which still answers and drops packets is found after five requests, which take up to ten retransmissions.

**Failed attempt.** Letting the answering interfaces take turns after those four requests gained nothing. A guest dropped all input for 8 s, and always that of its second interface. Its echo came 0.3 to 1.3 s after that time, against 0.3 to 0.8 s without the turns (four runs each). No reply shows which interface accepts packets, so only a packet that is sent to it can tell.

**Test.** `TestRepliesOfTwoInterfaces` and `TestGuestWithSeveralInterfacesGetsItsPackets` in `internal/host/datapath/tap`. Eight of the latter's cases failed without the second fix, and five without the third.
