package client

import (
	"crypto/rand"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/ovgate/ovgate/internal/util/sizelimit"
)

// fallbackRetention is the time after a session's loss in which a reconnect uses its fallback ticket.
// In that time the client would not learn that the ticket's gateway has been removed.
const fallbackRetention = 2 * time.Minute

// fallbackStore holds encoded fallback tickets and backoffs for fallbackRetention. A key may have several.
type fallbackStore interface {
	// addEntry retains encoded.
	addEntry(key string, encoded []byte) error
	// takeEntry removes and returns one entry, or returns nil.
	takeEntry(key string) []byte
	// replaceEntry makes encoded, which it retains, the only entry of key. nil deletes that entry.
	replaceEntry(key string, encoded []byte) error
	// readEntry returns the entry from replaceEntry, which may have expired, or nil.
	readEntry(key string) []byte
}

func (options Options) newFallbackStore() fallbackStore {
	switch {
	case options.FallbackCache != nil:
		return options.FallbackCache
	case options.StateDirectory != "":
		return fallbackDirectory(filepath.Join(options.StateDirectory, "fallback-tickets"))
	}
	return &FallbackCache{}
}

func isFallbackExpired(storedAt time.Time) bool {
	// The monotonic clock stops while the machine is suspended.
	return time.Since(storedAt.Round(0)).Abs() > fallbackRetention
}

// FallbackCache holds the fallback tickets of lost sessions and the backoff from the brokers in memory.
// The zero value is ready for concurrent use by any number of Clients.
type FallbackCache struct {
	mutex   sync.Mutex
	entries map[string][]fallbackEntry // oldest first
	sweptAt time.Time
}

type fallbackEntry struct {
	encoded  []byte
	storedAt time.Time
}

func (cache *FallbackCache) addEntry(key string, encoded []byte) error {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.appendEntry(key, encoded)
	return nil
}

func (cache *FallbackCache) replaceEntry(key string, encoded []byte) error {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if delete(cache.entries, key); encoded != nil {
		cache.appendEntry(key, encoded)
	}
	return nil
}

func (cache *FallbackCache) readEntry(key string) []byte {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if entries := cache.entries[key]; len(entries) > 0 {
		return entries[0].encoded
	}
	return nil
}

// appendEntry requires the mutex.
func (cache *FallbackCache) appendEntry(key string, encoded []byte) {
	if cache.entries == nil {
		cache.entries = map[string][]fallbackEntry{}
	}
	if isFallbackExpired(cache.sweptAt) {
		cache.sweptAt = time.Now()
		maps.DeleteFunc(cache.entries, func(_ string, entries []fallbackEntry) bool { return !hasCurrentEntry(entries) })
	}
	cache.entries[key] = append(cache.entries[key], fallbackEntry{encoded: encoded, storedAt: time.Now()})
}

func hasCurrentEntry(entries []fallbackEntry) bool {
	return len(entries) > 0 && !isFallbackExpired(entries[len(entries)-1].storedAt)
}

func (cache *FallbackCache) takeEntry(key string) []byte {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	entries := cache.entries[key]
	delete(cache.entries, key)
	if !hasCurrentEntry(entries) {
		return nil
	}
	lastIndex := len(entries) - 1
	if lastIndex > 0 {
		cache.entries[key] = entries[:lastIndex]
	}
	return entries[lastIndex].encoded
}

// fallbackDirectory has one file for each entry, which belongs to the process that removes it. The
// files are not synced, since a damaged or lost one only costs a request to a broker.
type fallbackDirectory string

func (directory fallbackDirectory) addEntry(key string, encoded []byte) error {
	return directory.replaceEntry(key+"-"+rand.Text(), encoded)
}

func (directory fallbackDirectory) replaceEntry(key string, encoded []byte) error {
	path := filepath.Join(string(directory), key)
	if encoded == nil {
		return os.RemoveAll(path)
	}
	if err := os.MkdirAll(string(directory), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o600)
}

func (directory fallbackDirectory) readEntry(key string) []byte {
	encoded, _ := sizelimit.ReadFile(filepath.Join(string(directory), key)) // It exists only after a stampede.
	return encoded
}

func (directory fallbackDirectory) takeEntry(key string) []byte {
	entries, _ := os.ReadDir(string(directory)) // It exists only after the loss of a gateway.
	for _, entry := range entries {
		path := filepath.Join(string(directory), entry.Name())
		if info, err := entry.Info(); err == nil && isFallbackExpired(info.ModTime()) {
			_ = os.Remove(path) // Another process may have removed it.
		} else if strings.HasPrefix(entry.Name(), key) {
			if encoded, err := sizelimit.ReadFile(path); err == nil && os.Remove(path) == nil {
				return encoded
			}
		}
	}
	return nil
}
