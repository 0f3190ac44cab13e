# An upload after the guest's half-close was lost behind its firewall

**Found by** the independent test of fault histories.

**How it showed.** With `ct state invalid drop` in the guest, 5 to 8 of 10 uploads that began over 60 s after the guest's FIN never arrived. Direct connections delivered all.

**Cause.** Netfilter forgets the connection 60 s after that FIN. It tracks it again from a data segment, but not from one with a FIN, and the gateway puts its FIN on the last data.

**Fix.** A FIN that leaves 20 s or more after the guest's follows a bare ACK. That also covers a FIN without data.

**Considered.** A keepalive after the guest's FIN would also serve a firewall that accepts no connection without a SYN, where a direct connection fails too. But a guest that has closed its socket answers with a RST or not at all, so every slow download would depend on how those are told from failures.

**Test.** `tcp.TestLateFinAfterTheGuestsFinFollowsAnAck`, and the tester's script with a dropping and a rejecting firewall.
