package deterministic

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	// wideGatewayCount leaves most gateways without a VM's sessions and without its chain.
	wideGatewayCount = 10
)

// getGatewayStatus is the mesh's statement in a heartbeat.
func (s *simulation) getGatewayStatus(gateway *process) placement.GatewayStatus {
	const maxCurrentFeedLag = 3 * time.Second
	lag := s.now - slices.Min(gateway.feedTimes[:])
	return placement.GatewayStatus{HasCurrentFeed: lag <= maxCurrentFeedLag, FeedTime: s.getTime().Add(-lag), RepeatLimit: 1}
}

// newWideSimulation gives the gateway with index i sessions to the VM with index i, and the others none.
func newWideSimulation(seed uint64) *simulation {
	s := newSimulation(seed)
	for index := len(s.gateways); index < wideGatewayCount; index++ {
		added := &machine{name: fmt.Sprint("gateway-", index), role: roleGateway}
		s.gateways, s.machines = append(s.gateways, added), append(s.machines, added)
	}
	s.ingressRanges = []netip.Prefix{netip.MustParsePrefix("198.19.240.0/27")}
	s.hasSessions = func(gateway *machine, vm *virtualMachine) bool { return gateway == s.gateways[vm.id[0]] }
	return s
}

// moveVM completes one migration, or its abort.
func (s *simulation) moveVM(vm *virtualMachine) {
	for epoch := vm.epoch; vm.epoch == epoch || vm.destination != nil; s.runStep() {
		s.advanceMigration(vm)
	}
}

func TestGatewaysWithoutSessionsConverge(t *testing.T) {
	runSeeds(t, func(seed uint64) (err error) {
		defer recoverViolation(seed, &err)
		s := newWideSimulation(seed)
		s.runFor(2 * time.Second)
		s.runHarmlessFault()
		s.mayKillGateways = true
		for range 3 {
			s.runSevereFault()
		}
		s.checkConvergence()
		return nil
	})
}

// The session opens with a ticket from before a move, so no host has heard of it. Its VM then moves again.
func TestEachLocationPathReachesANewSession(t *testing.T) {
	const announcement, redirect = ovgatev1.LocationCause_LOCATION_CAUSE_ANNOUNCEMENT, ovgatev1.LocationCause_LOCATION_CAUSE_REDIRECT
	for name, lostCauses := range map[string][]ovgatev1.LocationCause{"announcement": {redirect}, "forwarding": {announcement}, "feed": {announcement, redirect}} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(seed uint64) (err error) {
				defer recoverViolation(seed, &err)
				s := newWideSimulation(seed)
				s.runWithoutMigrations(3 * time.Second)
				s.isFeedDisabled, s.isForwardingDisabled = name != "feed", name != "forwarding"
				s.isUpdateLost = func(update placement.Update) bool { return slices.Contains(lostCauses, update.Cause) }
				if s.isFeedDisabled && seed%2 == 0 {
					s.network.isBlocked = func(from, to *machine) bool { return from.role == roleControl || to.role == roleControl }
				}
				vm, gateway := drawElement(s, s.vms), drawElement(s, s.gateways[vmCount:]).process
				ticket := s.lookUpLocation(vm.id)
				s.moveVM(vm)
				gateway.locator.Acquire(1, ticket, s.now)
				for range 3 {
					s.sendPacket(gateway, gateway, s.getGatewayLocation(gateway, vm.id))
					// This is sooner than a host would fall back to a gateway's heartbeats.
					s.runWithoutMigrations(time.Second)
					// Forwarding does not tell the epoch of an abort, whose host delivers the packets anyway.
					known := s.getGatewayLocation(gateway, vm.id)
					s.require(known.State == model.StateRunning && known.Host == vm.owner.getHost(), "%s has %v, expected it running on %s", gateway.name, known, vm.owner.name)
					s.moveVM(vm)
				}
				return nil
			})
		})
	}
}

func TestUpdatesFollowTheSessions(t *testing.T) {
	runSeeds(t, func(seed uint64) (err error) {
		defer recoverViolation(seed, &err)
		const maxRecipientCount = 4 // The gateway with sessions, and three chain holders.
		s := newWideSimulation(seed)
		s.runWithoutMigrations(3 * time.Second)
		vm, recipients := s.vms[0], map[model.IncarnationID]bool{}
		s.isUpdateLost = func(update placement.Update) bool {
			// An Attach after an abandoned Pause goes to all gateways, and makes the pause optional for them.
			if update.Claim.Location.State == model.StatePaused && !update.IsOptional {
				recipients[update.Gateway] = true
			}
			return false
		}
		for range 10 {
			s.moveVM(vm)
			s.runWithoutMigrations(time.Second / 2)
		}
		s.require(len(recipients) > 0 && len(recipients) <= maxRecipientCount, "%d gateways got a pause, expected 1 to %d", len(recipients), maxRecipientCount)
		s.checkConvergence()
		return nil
	})
}
