package frame

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A standby connection sends Heartbeat frames before Open: one after its handshake, and then one in
// each StandbyInterval. The gateway answers all but the first.
const (
	// StandbyInterval is below the shortest idle timeout of common NATs.
	StandbyInterval = 20 * time.Second
	// MaxStandbyHeartbeatCount bounds the work for a connection that has presented no ticket.
	MaxStandbyHeartbeatCount = 45
)

// MaxEarlyDataSize keeps an Open frame with a VM's ticket within the buffer of the gateway's handshake.
const MaxEarlyDataSize = 1 << 10

const fallbackLabelPrefix = "fallback-"

// FormatFallbackName returns the TLS server name that asks for a session ticket which the gateway
// with the given incarnation can resume. An admission hint may precede it.
func FormatFallbackName(incarnation uint64, base string) string {
	return fmt.Sprintf("%s%016x.%s", fallbackLabelPrefix, incarnation, base)
}

// ParseFallbackName returns the incarnation in serverName, and false if it has none.
func ParseFallbackName(serverName string) (incarnation uint64, ok bool) {
	_, rest, _ := strings.Cut(serverName, fallbackLabelPrefix)
	digits, _, _ := strings.Cut(rest, ".")
	incarnation, err := strconv.ParseUint(digits, 16, 64)
	return incarnation, err == nil
}
