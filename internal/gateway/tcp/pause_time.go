package tcp

import "time"

// GetPauseTime returns the start of the last pause. That of an imported connection began at its previous holder.
func (c *Conn) GetPauseTime() time.Duration { return c.pausedAt }
