package promises

import (
	"encoding/json"
	"os"
	"sync"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// span is an interval of the machine's wall clock, which the guests share with the clients.
type span struct{ Start, End time.Time }

func (s span) overlaps(other span) bool {
	return !s.Start.After(other.End) && !other.Start.After(s.End)
}
func (s span) contains(other span) bool {
	return !other.Start.Before(s.Start) && !other.End.After(s.End)
}
func (s span) getDuration() time.Duration { return s.End.Sub(s.Start) }

func (s span) String() string {
	return s.Start.Format("15:04:05.000") + " to " + s.End.Format("15:04:05.000")
}

// intersect returns the common part of two spans that overlap.
func (s span) intersect(other span) span {
	return s.shift(max(0, other.Start.Sub(s.Start)), min(0, other.End.Sub(s.End)))
}

// shift moves the start and the end of s by separate offsets.
func (s span) shift(start, end time.Duration) span { return span{s.Start.Add(start), s.End.Add(end)} }

// The results of a stream, besides the codes of package client.
const (
	resultEOF     = "eof"
	resultAborted = "aborted" // by the recording end, on purpose
	resultReset   = "reset"   // at the guest, or at a client with plain TCP
	resultHung    = "hung"
	resultCorrupt = "corrupt"
	resultForeign = "foreign" // the guest received a packet with another VM's bytes
	resultStalled = "stalled" // the guest's connection is open, and its bytes remain unacknowledged
)

// sessionRecord is what one client observed.
type sessionRecord struct {
	ID   uint64
	VM   string
	Dial span
	// IsPublished means that the client used DNS and plain TCP.
	IsPublished bool
	// HasSkippedBroker means that a fallback ticket or a standby connection opened the session.
	HasSkippedBroker bool
	// HasDatagrams means that the session is known to have received heartbeat datagrams.
	HasDatagrams bool
	// Command is the subcommand of ovgate that carried the session, if any.
	Command string
	// ConnectTime is when the client began the TCP connection to the gateway that it used.
	ConnectTime time.Time
	// Gateway is empty if the client library's Dial failed.
	Gateway, IngressAddress  string
	GatewaySessionID         string
	Incarnation              uint64
	SentBytes, ReceivedBytes int
	// FinTime is when the client called CloseWrite, if it did.
	FinTime, EndTime time.Time
	Result, Detail   string
	// Stalls holds the intervals of over minStall in which input was due and none arrived.
	Stalls []span
}

// isPlainTCP reports whether the client saw only FIN and RST: no error code, and no confirmation of its upload.
func (s sessionRecord) isPlainTCP() bool { return s.IsPublished || s.Command == commandForward }

// guestRecord is what a guest observed on one connection. Result is empty while it is open.
type guestRecord struct {
	SessionID                uint64
	VM                       string
	Time                     time.Time
	SentBytes, ReceivedBytes int
	Result, Detail           string
	Stalls                   []span
}

// pauseRecord is one migration. For a failed one, Pause is the duration of the command.
type pauseRecord struct {
	VM    string
	Pause span
	Error string
}

// residenceRecord is an interval in which a VM may have been on a host.
type residenceRecord struct {
	VM, Host string
	Interval span
}

// removalRecord lasts from a VM's loss, or the start of its deletion, until the deletion is confirmed.
type removalRecord struct {
	VM       string
	Interval span
}

// faultRecord is one fault. It was certainly in effect during Inner, and certainly not outside Outer.
type faultRecord struct {
	Kind, Node   string
	Inner, Outer span
	Disk, Detail string
	// Gateway is the other end of a one-way cut.
	Gateway string
	Sides   harness.Partition
}

// admissionRecord lasts from a confirmed undrain until the gateway's last refusal of a probe.
type admissionRecord struct {
	Gateway string
	Wait    span
}

// revocationRecord is an attempt with a token whose deletion was confirmed at DeletionTime.
type revocationRecord struct {
	DeletionTime time.Time
	Attempt      sessionRecord
}

// offerRecord is one ticket request or DNS query to one broker.
type offerRecord struct {
	Broker, VM string
	// IsForeign means that the token belongs to another tenant than the VM.
	IsForeign bool
	Request   span
	Gateways  []string
	// Code is the broker's refusal. It is empty after an offer, or without an answer.
	Code string
}

// apiRecord is one call of the control API, on overlays as registers.
type apiRecord struct {
	Operation, Key, Value string
	Call                  span
	Result                string
	Listing               map[string]string
}

// epochRecord is a change of the epoch that the listings show for a session's route or for a VM.
type epochRecord struct {
	Subject           string
	Time              time.Time
	Previous, Current uint64
}

// history is the record of one run. The checks read nothing else.
type history struct {
	mutex sync.Mutex

	// LateTimers holds the intervals by which a timer of the recording process was late by over minStall,
	// and MaxSchedulingDelay the longest delay. No rule uses them.
	LateTimers         []span
	MaxSchedulingDelay time.Duration

	HasFailover bool
	// SessionLimit is that of limitedTenant, or 0.
	SessionLimit int

	Run         span
	Nodes       []string
	Sessions    []sessionRecord
	Guests      []guestRecord
	Pauses      []pauseRecord
	Residences  []residenceRecord
	Removals    []removalRecord
	Faults      []faultRecord
	Transfers   []transferRecord
	Verdicts    []verdictRecord
	Offers      []offerRecord
	Admissions  []admissionRecord
	Revocations []revocationRecord
	Withdrawals []withdrawalRecord
	Epochs      []epochRecord
	Calls       []apiRecord
}

// addRecord appends record to list, which is a field of h.
func addRecord[Record any](h *history, list *[]Record, record Record) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	*list = append(*list, record)
}

func (h *history) saveFile(path string) error {
	encoded, err := json.Marshal(h)
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o644)
}

func loadHistory(path string) (*history, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	h := &history{}
	return h, json.Unmarshal(encoded, h)
}
