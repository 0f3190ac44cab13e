package tcp

import (
	"fmt"
	"testing"
)

// sendMessages sends count writes of size bytes, each in its own segment.
func (s *script) sendMessages(count, size int) {
	for index := range count {
		s.Write(make([]byte, size))
		s.expect(fmt.Sprintf("A %d+%d ack 0", index*size, size))
	}
}

func TestResumeSendsSmallWritesInFullSegments(t *testing.T) {
	s := connect(t, sackOption...)
	s.sendMessages(4, 300)
	s.Pause(s.now)
	s.Write(make([]byte, 300))
	s.CloseWrite()
	s.Resume(s.now)
	s.expect("A 0+1000 ack 0, FA 1000+500 ack 0")
}

func TestResumeJoinsNoNewDataBeyondTheAllowance(t *testing.T) {
	s := connect(t, sackOption...)
	s.sendMessages(4, 500)
	s.Pause(s.now)
	s.Write(make([]byte, 500))
	s.Resume(s.now)
	status := s.FlushWithin(Allowance{DataSize: 1}, s.now)
	if status.OutstandingSize != 2000 || status.PipeSize != 2000 || status.BacklogSize != 500 {
		t.Errorf("the status is %+v, expected 2000 bytes in the network and a backlog of 500", status)
	}
}
