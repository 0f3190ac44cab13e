package gateway

import (
	"log/slog"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/model"
)

func (inc *incarnation) newFeedHandler() feed.Handler {
	return feed.Handler{
		Registration: func(signed *ovgatev1.Signed) {
			if _, err := inc.mesh.AddRegistration(signed); err != nil {
				slog.Warn("registration from the feed refused", "error", err)
			}
		},
		Verdict: func(signed *ovgatev1.Signed) {
			if err := inc.mesh.AddVerdict(signed); err != nil {
				slog.Warn("verdict from the feed refused", "error", err)
			}
		},
		Revocation: func(revocation *ovgatev1.Revocation) {
			inc.mesh.Revoke(revocation)
			for _, eventLoop := range inc.loops {
				eventLoop.NotifyRevocation(revocation.Name)
			}
		},
		HostRemoval: func(name string) {
			// A restored store lacks the hosts that registered later. A removed host that still runs has a revocation.
			if host := inc.mesh.GetHost(name); host != nil && !inc.mesh.IsHeard(host) {
				inc.mesh.RemovePeer(host.Incarnation)
			}
		},
		TokenRevocation:        func(name string) { inc.gate.revokeToken(name, inc.getTime()) },
		SessionRevocation:      func(revocation *ovgatev1.SessionRevocation) { inc.gate.revokeSessions(revocation, inc.getTime()) },
		RevocationClock:        inc.gate.advanceRevocationClock,
		Rotation:               inc.rotations.addRotation,
		Tenant:                 inc.gate.applyTenant,
		Location:               func(location model.Location) { inc.locations.applyLocation(location) },
		ControlNames:           func(names map[string]bool) { inc.mesh.RemoveUnlistedControls(names) },
		Existence:              inc.locations.undoDeletion,
		Overlay:                inc.gate.applyOverlay,
		OverlayRevisionChanged: inc.reporter.Trigger,
		NameSequenceChanged:    inc.reporter.Trigger,
		Publication:            inc.applyPublication,
		Drain: func(drain *ovgatev1.Drain) {
			if drain.Gateway == inc.registration.Name {
				inc.applyDrain(drain)
				inc.reporter.Trigger()
			}
		},
		DrainAbsence: func(name string) {
			if name == inc.registration.Name {
				inc.gate.suspendDeadline()
			}
		},
		SnapshotApplied: func() {
			inc.mesh.SetKnowsAllHosts()
			inc.locations.hasSnapshot.Store(true)
			inc.gate.setReady()
			inc.peers.changed.Notify()
			inc.reporter.Trigger()
		},
	}
}

func (inc *incarnation) buildReport() *ovgatev1.ReportGatewayRequest {
	status := inc.gate.getStatus()
	return &ovgatev1.ReportGatewayRequest{
		Incarnation:         uint64(inc.id),
		UptimeMs:            uint64(inc.getTime().Milliseconds()),
		Ready:               status.isReady && !inc.isStandby.Load(),
		Draining:            status.isDraining(),
		DrainRevision:       status.getConfirmedRevision(),
		Drain:               status.drain,
		LostPorts:           inc.subscription.ListLostPorts(),
		SessionCount:        uint32(status.sessionCount),
		SessionCapacity:     uint32(inc.gate.capacity),
		Overloaded:          status.isRefusingAll(),
		RefusedTenants:      status.listRefusedTenants(),
		FullTenants:         inc.gate.listFullTenants(),
		FeedLagMs:           uint64(inc.subscription.Lag().Milliseconds()),
		OverlayRevision:     inc.subscription.OverlayRevision(),
		PublicPorts:         inc.getPublicPorts(),
		NameSequence:        inc.subscription.GetNameSequence(),
		WildcardDomains:     inc.listWildcardDomains(),
		TicketIssuers:       inc.mesh.ListTicketIssuers(),
		StalledSessionCount: inc.abnormalCount.Load(),
		MayHaveVerdict:      inc.mesh.MayBeSuspected(),
		CongestionRate:      inc.congestionRate.Load(),
		DegradedReason:      string(inc.degradation.getStatus().Reason),
		TransferStatus:      inc.describeTransfers(),
		ForeignAddresses:    encodeAddresses(inc.listForeignAddresses()),

		AcceptsConditionalTickets: true, // Brokers of 19bcf43 read it.
	}
}
