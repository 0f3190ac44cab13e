package client

import (
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// Each witness resumes 600 ms after the kill, and then reads the heartbeats that have waited in its socket.
func TestResumedWitnessDoesNotDelayTheResetAfterAKill(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const resumeDelay = 600 * time.Millisecond
		fleet, _ := startLateFleet(t, 8, 0, Options{})
		fleet.transferLimit.Store(1)
		start := time.Now()
		fleet.endFirstProcess()
		for _, gateway := range fleet.gateways {
			gateway.isDown.Store(true)
		}
		time.Sleep(resumeDelay)
		for _, witness := range fleet.gateways[1:] {
			witness.isDown.Store(false)
		}
		for ; fleet.conn.Err() == nil && time.Since(start) < 2*time.Second; time.Sleep(time.Millisecond) {
			fleet.setWitnessSilence(time.Since(start) - resumeDelay + time.Millisecond)
		}
		fleet.requireGatewayLost(t, start, 3*resumeDelay)
	})
}

func TestLostHeartbeatEndsNoSessionBehindARejectingFirewall(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet, _ := startLateFleet(t, 8, 0, Options{})
		fleet.transferLimit.Store(1)
		fleet.gateways[0].isDown.Store(true)
		fleet.endFirstProcess()
		fleet.setWitnessSilence(50 * time.Millisecond)
		time.Sleep(3 * time.Second)
		fleet.setWitnessSilence(minWitnessSilence)
		time.Sleep(10 * time.Second)
		check(t, fleet.conn.Err())
	})
}

// The previous process of an upgrade in place answers at the endpoint of the new one, which has the session.
func TestAnswerOfAProcessThatHearsTheHolderEndsNoSession(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 8)
		holder, monitor := fleet.gateways[0], fleet.conn.monitor
		fleet.transferLimit.Store(1)
		fleet.setWitnessSilence(100 * time.Millisecond)
		holder.isDown.Store(true)
		fleet.leg.reset()
		waitUntilWatchedAt(t, fleet.conn.client, holder.incarnation, 1)
		monitor.mutex.Lock()
		watch := monitor.watches[holder.incarnation]
		monitor.mutex.Unlock()
		monitor.applyGatewayAnswer(watch, &ovgatev1.VerdictAnswer{Incarnation: holder.incarnation, Witness: 1, SilenceMs: 100}, readClock())
		time.Sleep(frame.HeartbeatInterval)
		check(t, fleet.conn.Err())
		holder.isDown.Store(false)
		holder.adoptSession()
	})
}
