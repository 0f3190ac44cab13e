package datapath

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/protocol/packet"
)

// A gateway's windows limit only the packets of its open connections. Other packets of a guest would
// fill the socket that a loop's tenants share. See journal/bugs/guest-flood.md.
const (
	// unsolicitedRate is the number of such datagrams that a guest may send in a second.
	unsolicitedRate  = 200
	unsolicitedBurst = 1024
	// A RST is neither answered nor repeated, and a server that exits sends one on each connection.
	resetRate  = 2000
	resetBurst = 1 << 16
)

// tokenBucket is full in its zero value.
type tokenBucket struct {
	usedCount float64
	updatedAt time.Duration
}

// takeTokens reports whether a token was left. It may take more than that.
func (bucket *tokenBucket) takeTokens(count int, rate, burst float64, now time.Duration) bool {
	bucket.usedCount = max(0, bucket.usedCount-(now-bucket.updatedAt).Seconds()*rate)
	bucket.updatedAt = now
	if bucket.usedCount >= burst {
		return false
	}
	bucket.usedCount += float64(count)
	return true
}

type unsolicitedBudget struct{ resets, others tokenBucket }

// allowAnswer follows a gateway's segment other than a RST. So the connections that the agent has lost
// return as fast as the gateway answers.
func (budget *unsolicitedBudget) allowAnswer() {
	budget.others.usedCount = max(0, budget.others.usedCount-1)
}

func (attached *Attachment) isSolicitedLocked(key conntrack.Key, sequence seqnum.Value) bool {
	return attached.connections.IsOpenAt(key, sequence) || attached.savedConnections.IsOpenAt(key, sequence)
}

func (attached *Attachment) admitUnsolicited(outbound *packet.Packet, datagramCount int) bool {
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	budget, now := &attached.unsolicited, attached.plane.getUptime()
	if tcp := outbound.TCP; tcp != nil && tcp.Flags().Contains(header.TCPFlagRst) && datagramCount == 1 {
		return budget.resets.takeTokens(1, resetRate, resetBurst, now)
	}
	return budget.others.takeTokens(datagramCount, unsolicitedRate, unsolicitedBurst, now)
}
