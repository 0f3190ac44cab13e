// Package resolver keeps a slow or dead name server from failing dials.
//
// The system's resolver tries its next server after 5 s, which exceeds the timeout of most dials. So a
// lookup outlives the dial that starts it, and a name keeps its addresses while its lookups fail.
package resolver

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

// lookupLifetime is the time for which the result of a lookup is used without another.
const lookupLifetime = 5 * time.Second

// Cache holds the last addresses of each name. The zero value is empty, and safe for concurrent use.
type Cache struct {
	mutex   sync.Mutex
	entries map[string]*entry
	// lookupHost replaces the function of that name in tests.
	lookupHost func(host string) ([]string, error)
}

type entry struct {
	addresses []string
	// err is the failure of the latest finished lookup.
	err error
	// done is closed when the latest lookup returns.
	done                 chan struct{}
	isRunning            bool
	startedAt, expiresAt time.Time
}

// IsName reports whether host needs a lookup.
func IsName(host string) bool {
	_, err := netip.ParseAddr(host)
	return err != nil && host != ""
}

// StartLookup returns a channel that is closed once the addresses of host are current or its lookup has failed.
func (cache *Cache) StartLookup(host string) <-chan struct{} { return cache.refreshEntry(host).done }

// GetAddresses returns the last known addresses of host, which the caller must not modify.
func (cache *Cache) GetAddresses(host string) []string { return cache.getEntry(host).addresses }

func (cache *Cache) getEntry(host string) entry {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if current := cache.entries[host]; current != nil {
		return *current
	}
	return entry{}
}

// refreshEntry starts a lookup unless one runs or the entry is current.
func (cache *Cache) refreshEntry(host string) entry {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.entries == nil {
		cache.entries = map[string]*entry{}
	}
	current := cache.entries[host]
	if current == nil {
		current = &entry{}
		cache.entries[host] = current
	}
	if now := time.Now(); !current.isRunning && !now.Before(current.expiresAt) {
		current.done, current.isRunning, current.startedAt = make(chan struct{}), true, now
		go cache.runLookup(host, current)
	}
	return *current
}

func (cache *Cache) runLookup(host string, current *entry) {
	lookup := cache.lookupHost
	if lookup == nil {
		lookup = lookupHost
	}
	addresses, err := lookup(host)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if err == nil {
		current.addresses, current.expiresAt = addresses, time.Now().Add(lookupLifetime)
	} else if failure, ok := errors.AsType[*net.DNSError](err); ok && failure.IsNotFound {
		current.addresses = nil
	}
	current.err, current.isRunning = err, false
	close(current.done)
}
