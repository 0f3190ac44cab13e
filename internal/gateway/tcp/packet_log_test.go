package tcp_test

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

const (
	maxLoggedPacketCount = 250
	// maxHeaderSize covers the IP header and a TCP header with all options.
	maxHeaderSize = header.IPv4MinimumSize + header.TCPHeaderMaximumSize
)

// packetLog holds a driver's last packets. Only they explain a failure that depends on a kernel's timers.
type packetLog []loggedPacket

type loggedPacket struct {
	at        time.Duration
	direction int
	isPassed  bool
	headers   []byte
}

func (log *packetLog) addPacket(at time.Duration, direction int, data []byte, isPassed bool) {
	*log = (*log)[max(0, len(*log)-maxLoggedPacketCount+1):]
	*log = append(*log, loggedPacket{at, direction, isPassed, bytes.Clone(data[:min(len(data), maxHeaderSize)])})
}

func (log *packetLog) String() string {
	var text strings.Builder
	for _, entry := range *log {
		fmt.Fprintf(&text, "\n%9.4f %s %s", entry.at.Seconds(), [...]string{"gateway", "guest  "}[entry.direction], describePacket(entry.headers))
		if !entry.isPassed {
			text.WriteString(" (filtered)")
		}
	}
	return text.String()
}

func describePacket(ip header.IPv4) string {
	if ip.TransportProtocol() != header.TCPProtocolNumber {
		return fmt.Sprint("protocol ", ip.Protocol())
	}
	segment := header.TCP(ip[ip.HeaderLength():])
	options := segment.ParsedOptions()
	return fmt.Sprintf("id=%d [%s] seq=%d ack=%d size=%d window=%d ts=%d echo=%d sack=%v", ip.ID(), strings.ReplaceAll(segment.Flags().String(), " ", ""),
		segment.SequenceNumber(), segment.AckNumber(), ip.PayloadLength()-uint16(segment.DataOffset()), segment.WindowSize(), options.TSVal, options.TSEcr, options.SACKBlocks)
}
