package gateway

import (
	"cmp"
	"os"
	"runtime/debug"
	"time"

	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	// sessionMemory is the budget for a session with its initial windows full in both directions.
	sessionMemory = 160 << 10
	// processMemory is the resident size of a gateway without sessions.
	processMemory = 32 << 20
	// minMemoryLimit keeps a very small budget from running the garbage collector all the time.
	minMemoryLimit = 96 << 20
)

// computeLimits returns the session capacity of an incarnation, and the limits that its sessions share.
func (config *Config) computeLimits(descriptorLimit int, isDraining func() bool) (capacity int, limits *session.Limits) {
	memory := int64(config.MemoryMiB) << 20
	capacity = min(config.MaxSessions, ComputeSessionCapacity(descriptorLimit), int(memory*3/4/sessionMemory))
	remainder := memory - int64(capacity)*sessionMemory
	return capacity, &session.Limits{
		// A buffer's size is a power of two, so it takes up to twice its content.
		GrowthBudget:      max(remainder-processMemory, remainder/4) / 2,
		ClientTimeout:     config.getClientTimeout(),
		IdleClientTimeout: cmp.Or(config.ClientTimeout, model.IdleClientTimeout),
		IsDraining:        isDraining,
	}
}

func (config *Config) getClientTimeout() time.Duration {
	return cmp.Or(config.ClientTimeout, model.DefaultClientTimeout)
}

// applyMemoryLimit keeps garbage from taking the process beyond its budget. It leaves an operator's GOMEMLIMIT in effect.
func (config *Config) applyMemoryLimit() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(max(int64(config.MemoryMiB)<<20-processMemory, minMemoryLimit))
	}
}
