package tunnel

import (
	"net/netip"
	"slices"
)

// maxPaddedSize is the largest datagram that joins a group. Padding up to it costs less than a
// further pass through the kernel's UDP and IP layers (journal/data-path.md).
const maxPaddedSize = 384

// outgoingMessage holds datagrams of segmentSize bytes, the last of which may be shorter.
type outgoingMessage struct {
	destination               netip.AddrPort
	data                      []byte
	segmentSize, segmentCount int
	// firstIndex and lastIndex select the pending messages that it consists of.
	firstIndex, lastIndex int
}

// grouper merges the small datagrams for each destination into one message.
type grouper struct {
	messages []outgoingMessage
	// latest holds each destination's last index in messages.
	latest map[netip.AddrPort]int
	padded []byte
}

// groupMessages returns the messages to send for pending, whose data is in arena. They are valid until the next call.
func (g *grouper) groupMessages(pending []pendingMessage, arena []byte) []outgoingMessage {
	g.messages, g.padded = g.messages[:0], g.padded[:0]
	for index := range pending {
		if run := &pending[index]; len(pending) == 1 || !g.joinGroup(pending, index) {
			g.messages = append(g.messages, outgoingMessage{
				destination: run.destination, data: arena[run.start:run.end],
				segmentSize: run.segmentSize, segmentCount: run.segmentCount, firstIndex: index, lastIndex: index,
			})
		}
	}
	clear(g.latest)
	for index := range g.messages {
		if message := &g.messages[index]; message.firstIndex != message.lastIndex {
			message.data = g.padDatagrams(message, pending, arena)
		}
	}
	return g.messages
}

// joinGroup adds pending[index] to the last message for its destination, so that the order is kept.
// If it returns false, the caller must append a new message.
func (g *grouper) joinGroup(pending []pendingMessage, index int) bool {
	run := &pending[index]
	if messageIndex, ok := g.latest[run.destination]; ok {
		group := &g.messages[messageIndex]
		if size := max(group.segmentSize, run.segmentSize); size <= maxPaddedSize && group.segmentCount+run.segmentCount <= maxSegmentCount {
			pending[group.lastIndex].nextIndex = index
			group.segmentSize, group.segmentCount, group.lastIndex = size, group.segmentCount+run.segmentCount, index
			return true
		}
	}
	g.latest[run.destination] = len(g.messages)
	return false
}

// padDatagrams returns a copy of the group's datagrams, each extended with zeros to its segmentSize.
func (g *grouper) padDatagrams(group *outgoingMessage, pending []pendingMessage, arena []byte) []byte {
	start := len(g.padded)
	for run := &pending[group.firstIndex]; ; run = &pending[run.nextIndex] {
		for datagram := range slices.Chunk(arena[run.start:run.end], run.segmentSize) {
			g.padded = append(append(g.padded, datagram...), make([]byte, group.segmentSize-len(datagram))...)
		}
		if run.nextIndex == 0 {
			return g.padded[start:]
		}
	}
}
