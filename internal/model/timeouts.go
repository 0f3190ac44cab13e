package model

import "time"

// The times for which a session waits for its client's network, unless a client timeout is configured.
const (
	DefaultClientTimeout = 10 * time.Minute
	// IdleClientTimeout applies while no bytes are in transit and the gateway is not draining.
	IdleClientTimeout = 12 * time.Hour
)
