package feed

import (
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// lostPortPeriod is the time for which a lost port is reported. It is below the shortest quarantine.
const lostPortPeriod = 30 * time.Second

// lostPorts holds the public ports whose publication a snapshot lacked. If the store has rolled back,
// it has no record of them, although clients may still connect to them. The zero value is empty.
type lostPorts struct {
	mutex    sync.Mutex
	ports    []*ovgatev1.ReleasedPort
	expiryAt time.Duration
}

func (lost *lostPorts) addPort(publication *ovgatev1.PublicationRecord, now time.Duration) {
	lost.mutex.Lock()
	defer lost.mutex.Unlock()
	lost.ports = append(lost.ports, &ovgatev1.ReleasedPort{
		Port: publication.Publication.GetPublicPort(), Tenant: publication.Tenant, Service: publication.Service, Lost: true,
	})
	lost.expiryAt = now + lostPortPeriod
}

// ListLostPorts returns the public ports whose publication a recent snapshot lacked. The caller must not modify them.
func (subscription *Subscription) ListLostPorts() []*ovgatev1.ReleasedPort {
	lost := &subscription.lostPorts
	lost.mutex.Lock()
	defer lost.mutex.Unlock()
	if subscription.readClock() >= lost.expiryAt {
		lost.ports = nil
	}
	return lost.ports
}
