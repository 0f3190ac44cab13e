package public

import "time"

const (
	// handshakeGenerationDuration is the least time for which a released SYN stays listed without an
	// accept. It covers the kernel's SYN-ACKs at 0, 1, 3 and 7 s.
	handshakeGenerationDuration = 10 * time.Second
	// maxHandshakeCount bounds the SYNs that are held or released and not accepted. More are a flood.
	maxHandshakeCount = 1 << 14
)

// handshakeTable counts the released SYNs whose connections have not been accepted, without I/O.
// Each owns one reference to its tuple in the connectionLog.
type handshakeTable struct {
	// generations has the older one first.
	generations [2]map[tuple]int
	count       int
	rotatedAt   time.Duration
}

func (table *handshakeTable) addHandshake(t tuple) {
	if table.generations[1] == nil {
		table.generations[1] = map[tuple]int{}
	}
	table.generations[1][t]++
	table.count++
}

// takeHandshake passes a reference to t to the caller, if the table has one.
func (table *handshakeTable) takeHandshake(t tuple) bool {
	for _, generation := range table.generations {
		if generation[t] > 0 {
			if generation[t]--; generation[t] == 0 {
				delete(generation, t)
			}
			table.count--
			return true
		}
	}
	return false
}

func (table *handshakeTable) countReferences(t tuple) int {
	return table.generations[0][t] + table.generations[1][t]
}

// listTuples returns the tuples whose public port is in ports, or all if that is nil.
func (table *handshakeTable) listTuples(ports map[uint16]bool) (tuples []tuple) {
	for _, generation := range table.generations {
		for t := range generation {
			if _, _, port := t.getParts(); ports == nil || ports[port] {
				tuples = append(tuples, t)
			}
		}
	}
	return tuples
}

// expireHandshakes calls onExpiry for each reference of the older generation, once that has ended.
func (table *handshakeTable) expireHandshakes(now time.Duration, onExpiry func(tuple)) {
	if now-table.rotatedAt < handshakeGenerationDuration {
		return
	}
	for t, referenceCount := range table.generations[0] {
		for range referenceCount {
			onExpiry(t)
		}
		table.count -= referenceCount
	}
	table.generations, table.rotatedAt = [2]map[tuple]int{table.generations[1], nil}, now
}
