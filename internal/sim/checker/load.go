package checker

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/traffic"
)

// maxFrameIndex keeps a damaged record from exhausting the memory.
const maxFrameIndex = 1 << 27

// frame joins the sender's and the receiver's record.
type frame struct {
	scheduledTime int64
	deliveryTime  int64 // never if it did not arrive
	pauseTag      uint32
	byteCount     uint16
	endsMessage   bool
	isInWindow    bool // Set by measureStalls.
}

// sessionSide is what one end of a session recorded.
type sessionSide struct {
	frames          []frame // Sent by this side.
	finSentTime     int64   // never without a FIN
	finReceivedTime int64
	// finMachine and eofMachine recorded the two times above.
	finMachine, eofMachine *Machine
	endType                record.EventType // Empty if the side did not end.
	endTime                int64            // never if the side did not end
	endDetail              string
	wrongByteCount         int // For EventCorrupt and EventMisdelivered.
}

// session is one attempt and, if it succeeded, the session that resulted.
type session struct {
	id            record.SessionID
	attempt       *record.Attempt
	attemptDetail string
	machine       *Machine // The client's.
	openTime      int64    // When the dial returned.
	accept        *record.Accept
	acceptTime    int64
	sides         [2]sessionSide
	// interruptionTimes are those of the client faults that hit the session.
	interruptionTimes []int64
	transfers         []Transfer // In order.
	// unfinishedEvents are the client's. finalSides is nil unless the session is incomplete.
	unfinishedEvents []record.Event
	finalSides       *[2]finalSide

	vm *vmHistory // nil for a failed attempt
	outcome
}

// sessionLog is the content of all record files.
type sessionLog struct {
	sessions []*session // Ordered by scheduled time.
	// orphanEvents belong to guest connections that received no valid opening frame.
	orphanEvents []record.Event
	// lags holds the generator lag of each frame in the phases, by sender.
	lags [2][]int64
}

type sessionShard struct {
	mutex    sync.Mutex
	sessions map[record.SessionID]*session
}

// fileLoader is the record.Visitor of one file. All loaders share the shards.
type fileLoader struct {
	shards       []sessionShard
	timeline     traffic.Timeline
	path         string
	machine      *Machine
	hostName     string // From the file's header.
	orphanEvents []record.Event
	lags         [2][]int64
}

func loadSessionLog(machines []Machine, timeline traffic.Timeline) (*sessionLog, error) {
	shards := make([]sessionShard, 4096)
	for index := range shards {
		shards[index].sessions = map[record.SessionID]*session{}
	}
	var loaders []fileLoader
	for index := range machines {
		paths, err := record.ListFiles(machines[index].RecordDirectory)
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			loaders = append(loaders, fileLoader{path: path, shards: shards, timeline: timeline, machine: &machines[index]})
		}
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range loaders {
		loader := &loaders[index]
		group.Go(func() (err error) {
			loader.hostName, err = record.ReadFile(loader.path, loader)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}

	log, hostNames := &sessionLog{}, map[*Machine]string{}
	for _, loader := range loaders {
		expected := cmp.Or(hostNames[loader.machine], loader.hostName)
		if hostNames[loader.machine] = expected; loader.hostName != "" && loader.hostName != expected {
			return nil, fmt.Errorf("record file %s is from machine %q, whose clock is unrelated to that of machine %q", loader.path, loader.hostName, expected)
		}
		log.orphanEvents = append(log.orphanEvents, loader.orphanEvents...)
	}
	// Appending would need several times the memory for hundreds of millions of values.
	for side := range log.lags {
		var parts [][]int64
		for index := range loaders {
			parts = append(parts, loaders[index].lags[side])
			loaders[index].lags[side] = nil
		}
		log.lags[side] = slices.Concat(parts...)
	}
	for index := range shards {
		for id, session := range shards[index].sessions {
			if session.attempt == nil {
				return nil, fmt.Errorf("session %s has records, but none of its attempt: a client's record file is missing", id)
			}
			log.sessions = append(log.sessions, session)
		}
	}
	slices.SortFunc(log.sessions, func(a, b *session) int {
		return cmp.Or(cmp.Compare(a.attempt.ScheduledTime, b.attempt.ScheduledTime), cmp.Compare(a.id.Slot, b.id.Slot))
	})
	return log, nil
}

// lockSession returns the session with its shard's mutex locked.
func (loader *fileLoader) lockSession(id record.SessionID) (*session, *sync.Mutex) {
	shard := &loader.shards[int(id.Slot)%len(loader.shards)]
	shard.mutex.Lock()
	found := shard.sessions[id]
	if found == nil {
		empty := sessionSide{finSentTime: never, finReceivedTime: never, endTime: never}
		found = &session{id: id, sides: [2]sessionSide{empty, empty}}
		shard.sessions[id] = found
	}
	return found, &shard.mutex
}

func (side *sessionSide) getFrame(index uint32) (*frame, error) {
	if index > maxFrameIndex {
		return nil, fmt.Errorf("frame index is %d, expected at most %d", index, maxFrameIndex)
	}
	for len(side.frames) <= int(index) {
		side.frames = append(side.frames, frame{deliveryTime: never})
	}
	return &side.frames[index], nil
}

func (loader *fileLoader) VisitSent(sent record.Sent) error {
	if sent.ScheduledTime >= loader.timeline.Start && sent.ScheduledTime < loader.timeline.Stop {
		loader.lags[sent.Sender] = append(loader.lags[sent.Sender], sent.Lag)
	}
	session, mutex := loader.lockSession(sent.Session)
	defer mutex.Unlock()
	frame, err := session.sides[sent.Sender].getFrame(sent.Index)
	if err == nil {
		frame.scheduledTime, frame.pauseTag = sent.ScheduledTime, sent.PauseTag
		frame.byteCount, frame.endsMessage = uint16(sent.ByteCount), sent.EndsMessage
	}
	return err
}

func (loader *fileLoader) VisitDelivered(delivered record.Delivered) error {
	session, mutex := loader.lockSession(delivered.Session)
	defer mutex.Unlock()
	frame, err := session.sides[delivered.Sender].getFrame(delivered.Index)
	if err == nil {
		frame.deliveryTime = delivered.Time
	}
	return err
}

func (loader *fileLoader) VisitEvent(event record.Event) error {
	if event.Session.Generation == 0 {
		loader.orphanEvents = append(loader.orphanEvents, event)
		return nil
	}
	session, mutex := loader.lockSession(event.Session)
	defer mutex.Unlock()
	side := &session.sides[event.Side]
	switch event.Type {
	case record.EventAttempt:
		session.attempt, session.attemptDetail, session.openTime = event.Attempt, event.Detail, event.Time
		session.machine = loader.machine
	case record.EventAccept:
		session.accept, session.acceptTime = event.Accept, event.Time
	case record.EventInterrupted:
		session.interruptionTimes = append(session.interruptionTimes, event.Time)
	case record.EventFINSent:
		side.finSentTime, side.finMachine = event.Time, loader.machine
	case record.EventFINReceived:
		side.finReceivedTime, side.eofMachine = event.Time, loader.machine
	case record.EventUnfinished:
		session.unfinishedEvents = append(session.unfinishedEvents, event)
	case record.EventReset, record.EventClosed, record.EventAborted, record.EventCorrupt, record.EventMisdelivered:
		side.endType, side.endTime, side.endDetail, side.wrongByteCount = event.Type, event.Time, event.Detail, event.ByteCount
	default:
		return fmt.Errorf("event type is %q, which is unknown", event.Type)
	}
	return nil
}

func (session *session) isOpened() bool { return session.attempt.Code == "" }

// getWorkingTime returns when the guest's first frame arrived, or never.
func (session *session) getWorkingTime() int64 {
	if frames := session.sides[record.Guest].frames; len(frames) > 0 {
		return frames[0].deliveryTime
	}
	return never
}

// getAssignmentTime returns a time at which the session's gateway had not yet accepted it.
func (session *session) getAssignmentTime() int64 {
	time := session.attempt.ScheduledTime
	for _, dial := range session.attempt.GatewayDials {
		if dial.Endpoint == session.attempt.GatewayEndpoint {
			time = dial.Time
		}
	}
	return time
}
