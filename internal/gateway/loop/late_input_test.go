package loop

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

func TestClientThatIsKilledAfterTheCommitKeepsItsLastBytes(t *testing.T) {
	holder, s, client := freezeSession(t)
	frames := frame.AppendOffset(append(frame.AppendHeader(nil, frame.TypeData, 1), '!'), frame.TypeFin, 6)
	_, err := client.Conn.Write(client.encryptRecord(t, frames))
	holder.receiveStep(transfer.KindStored)
	requireSuccess(t, errors.Join(err, client.Close()))
	var report *ovgatev1.TransferClientLoss
	for deadline := time.Now().Add(time.Minute); report == nil && time.Now().Before(deadline); {
		holder.runTasks()
		holder.handleQueuedEvents()
		s.client.HandleEvents(unix.EPOLLIN | unix.EPOLLRDHUP)
		holder.finishIteration(0)
		report = holder.fleet.messages[len(holder.fleet.messages)-1].GetClientLoss()
	}

	successor := storeSession(t)
	successor.receiveStep(transfer.KindCommit)
	upload := &successor.transfers.holdings[successor.key].session.machine.ToGuest
	// The second copy no longer continues the stream.
	for range 2 {
		successor.transfers.acceptClientLoss(successor.key, report)
		if upload.Offset() != 6 || !upload.HasFin() || string(report.GetData()) != "!" {
			t.Fatalf("after the report %v, the successor has %d bytes and HasFin is %t, expected 6 and true", report, upload.Offset(), upload.HasFin())
		}
	}
}

func TestLateInputBeyondItsLimitIsAPrefixWithoutAFin(t *testing.T) {
	var input lateInput
	first := bytes.Repeat([]byte{1}, maxLateInputSize-1)
	for _, data := range [][]byte{first, {2, 3}, {4}} {
		input.addData(data)
	}
	input.addFin(make([]byte, 8))
	if !bytes.Equal(input.data, append(first, 2)) || input.fin != nil {
		t.Errorf("the input has %d bytes and the FIN %v, expected the first %d and none", len(input.data), input.fin, maxLateInputSize)
	}
}
