# Brokers offered an incarnation that had a verdict

**Found by** the independent check of clients' histories.

**Symptom.** One of two gateways and most hosts were cut off, and declared the other gateway dead. The control nodes could not learn that and kept offering it. Each new session opened, and was reset 2.8 s later when its client asked the other side.

**Cause.** Only clients reach both sides, and they asked after the session had opened.

**Fix.** A gateway reports when the nodes that it does not hear could issue a verdict on it. Its offers then list up to 8 gateways that the broker does not hear, and the client asks those first. It skips an offer with a verdict, so the dial fails with `ingress_unavailable`. Such a gateway refuses conditional tickets, which bypass the broker.

**Failed attempt.** The gateway refused all sessions in that state. That fixed the case, but it looks the same when one of two gateways and most hosts are just down, or when a partition has three sides without a quorum. New sessions would have stopped there for as long as the fault lasts.

**Cost.** In those states each dial waits 0.5 s for the witnesses, and reconnects need the broker.

**Not covered.** Published clients, clients of earlier versions, and clients that do not reach the other side are still admitted. Their sessions end when the verdict reaches them or the gateway.

**Tests.** `TestLosingSideAdmitsNoSession` and `TestGatewayWithoutAQuorumAdmitsSessions`.
