package coverage

import (
	"math/bits"
	"testing"
	"time"
)

const tickInterval = 50 * time.Millisecond

type fixture struct {
	*Host
	now time.Duration
}

// runTicks answers each probe from a port outside blocked, and returns the number of probes.
func (f *fixture) runTicks(duration time.Duration, blocked PortSet) (probeCount int) {
	for end := f.now + duration; f.now < end; f.now += tickInterval {
		ports := f.TakeProbes(f.now, f.now%checkInterval == 0)
		probeCount += bits.OnesCount64(uint64(ports))
		if answered := ports &^ blocked; answered != 0 {
			f.HandleAnswer(answered)
		}
	}
	return probeCount
}

func TestHostMustAnswerOnEveryPort(t *testing.T) {
	f := fixture{Host: NewHost(4)}
	for _, step := range []struct {
		name        string
		duration    time.Duration
		blocked     PortSet
		isAnswering bool
	}{
		{"one port is blocked from the start", 10 * time.Second, 0b0100, false},
		{"it opens", time.Second, 0, true},
		{"all ports lose the probes of one second", time.Second, 0b1111, true},
		{"the loss continues", 1500 * time.Millisecond, 0b1111, false},
		{"it ends", time.Second, 0, true},
		{"one port is blocked later", 6 * time.Second, 0b1000, false},
		{"the other ports do not hide that", 10 * time.Second, 0b1000, false},
	} {
		f.runTicks(step.duration, step.blocked)
		if f.IsAnswering() != step.isAnswering {
			t.Fatalf("%s: IsAnswering is %t, expected %t", step.name, f.IsAnswering(), step.isAnswering)
		}
	}
}

func TestAnsweringHostCostsOneProbeASecond(t *testing.T) {
	f := fixture{Host: NewHost(64)}
	f.runTicks(time.Second, 0)
	if probeCount := f.runTicks(time.Minute, 0); probeCount != 60 || !f.IsAnswering() {
		t.Fatalf("a minute took %d probes and IsAnswering is %t, expected 60 and true", probeCount, f.IsAnswering())
	}
}

func TestFreezeOfTheGatewayIsNoSilence(t *testing.T) {
	f := fixture{Host: NewHost(1)}
	f.runTicks(time.Second, 0)
	f.runTicks(tickInterval, 1)
	f.now += time.Minute
	f.runTicks(tickInterval, 1)
	if !f.IsAnswering() {
		t.Fatal("the host counts as silent after two probes")
	}
}
