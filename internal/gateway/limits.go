package gateway

import (
	"cmp"
	"os"
	"runtime/debug"
	"time"

	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/gateway/tcp"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

const (
	// sessionMemory is the most that a session with its initial windows takes, apart from the guest's
	// window: 32 KiB of state, and the client's credit in both the kernel's buffer and the gateway's.
	sessionMemory = 32<<10 + 2*frame.InitialCredit
	// smallGuestWindow replaces tcp.InitialWindow if the budget does not cover that for every session.
	smallGuestWindow = 16 << 10
	// processMemory is the resident size of a gateway without sessions.
	processMemory = 32 << 20
	// minMemoryLimit keeps a very small budget from running the garbage collector all the time.
	minMemoryLimit = 96 << 20
)

// computeLimits returns the session capacity of an incarnation, and the limits that its sessions share.
func (config *Config) computeLimits(descriptorLimit int, isDraining func() bool) (capacity int, limits *session.Limits) {
	memory := int64(config.MemoryMiB) << 20
	capacity = config.computeCapacity(descriptorLimit)
	guestWindow := tcp.InitialWindow
	if int64(capacity)*(sessionMemory+tcp.InitialWindow) > memory*7/8 {
		guestWindow = smallGuestWindow
	}
	remainder := memory - int64(capacity)*int64(sessionMemory+guestWindow)
	return capacity, &session.Limits{
		GuestWindow: guestWindow,
		// A buffer's size is a power of two, so it takes up to twice its content.
		GrowthBudget:      max(remainder-processMemory, remainder/4) / 2,
		ClientTimeout:     config.getClientTimeout(),
		IdleClientTimeout: cmp.Or(config.ClientTimeout, model.IdleClientTimeout),
		ReattachTimeout:   config.ReattachTimeout,
		HostTimeout:       config.HostTimeout,
		IsDraining:        isDraining,
	}
}

func (config *Config) computeCapacity(descriptorLimit int) int {
	return min(config.MaxSessions, ComputeSessionCapacity(descriptorLimit), int(int64(config.MemoryMiB)<<20*3/4/sessionMemory))
}

func (config *Config) getClientTimeout() time.Duration {
	return cmp.Or(config.ClientTimeout, model.DefaultClientTimeout)
}

// applyMemoryLimit keeps garbage from taking the process beyond its budget. It leaves an operator's GOMEMLIMIT in effect.
func (config *Config) applyMemoryLimit(descriptorLimit int) {
	if os.Getenv("GOMEMLIMIT") == "" {
		kernelMemory := int64(config.computeCapacity(descriptorLimit)) * frame.InitialCredit
		debug.SetMemoryLimit(max(int64(config.MemoryMiB)<<20-processMemory-kernelMemory, minMemoryLimit))
	}
}
