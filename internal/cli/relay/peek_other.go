//go:build !linux

package relay

import "io"

// peekInput returns 0, so the first bytes wait until the session is open.
func peekInput(io.Reader, []byte) int { return 0 }
