package gateway

import "github.com/ovgate/ovgate/internal/gateway/session"

// computeLimits returns the session capacity of an incarnation, and the limits that its sessions share.
func (config *Config) computeLimits(descriptorLimit int, isDraining func() bool) (capacity int, limits *session.Limits) {
	capacity, growthBudget := config.divideMemory(descriptorLimit)
	return capacity, &session.Limits{GrowthBudget: growthBudget, ClientTimeout: config.ClientTimeout, IdleClientTimeout: config.ClientTimeout, IsDraining: isDraining}
}
