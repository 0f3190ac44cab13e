package session

import "time"

// Limits are shared by all sessions of an incarnation.
type Limits struct {
	Budget        *Budget
	ClientTimeout time.Duration
}
