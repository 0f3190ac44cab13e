package host

import (
	"bytes"
	"math/rand/v2"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/util/wait"
)

func TestReplayFetchOrdersLostLateAndRepeatedParts(t *testing.T) {
	random, records := rand.New(rand.NewPCG(1, 2)), make([]byte, 5*replayBurstSize+7)
	_, _ = rand.NewChaCha8([32]byte{}).Read(records)
	fetch := &replayFetch{burstEnded: wait.NewSignal(), parts: map[uint32]*ovgatev1.ReplayPart{}}
	var received []byte
	var sent []*ovgatev1.ReplayPart
	for offset, isComplete := uint32(0), false; !isComplete; received, offset, isComplete = fetch.takeBytes(received) {
		sent = append(sent, listReplayParts(records, offset)...)
		for range len(sent) / 2 {
			fetch.addPart(sent[random.IntN(len(sent))])
		}
	}
	if !bytes.Equal(received, records) {
		t.Errorf("the fetch has %d bytes, expected the source's %d", len(received), len(records))
	}
}

func TestFinalRecordsGoToOneAttachment(t *testing.T) {
	id, first, second := model.VMID{1}, replayFetchKey{"host-1", 1}, replayFetchKey{"host-1", 2}
	all := finalReplays{byVM: map[model.VMID]*finalRecords{}, byRequest: map[replayFetchKey]*finalRecords{}}
	final := &finalRecords{epoch: 5, destination: "host-1"}
	all.replaceRecords(id, final)
	for name, isValid := range map[string]bool{
		"a restart continues them":           final.isContinuedBy(guestOrigin{epoch: 5}),
		"a new start does not":               !final.isContinuedBy(guestOrigin{}),
		"a return at a later epoch does not": !final.isContinuedBy(guestOrigin{epoch: 7}),
		"another process does not":           !final.isContinuedBy(guestOrigin{GuestState: datapath.GuestState{Process: "1"}, epoch: 5}),
		"another host gets none":             all.findRequested(replayFetchKey{"host-2", 1}, id, 6) == nil,
		"an earlier arrival gets none":       all.findRequested(first, id, 5) == nil,
	} {
		if !isValid {
			t.Errorf("expected that %s", name)
		}
	}
	if all.findRequested(first, id, 6) != final || all.findRequested(second, id, 6) != nil || all.replaceRecords(id, nil) != nil {
		t.Error("expected that only the destination's first fetch gets the records")
	}
}
