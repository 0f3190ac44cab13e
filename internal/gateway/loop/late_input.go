package loop

import (
	"bytes"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// A client resends to the successor what it has sent since the freeze. One that is killed cannot, so the previous
// holder passes those bytes on with the end of its connection.

// maxLateInputSize is within the memory of any session. It also bounds the copy that a live client makes useless.
const maxLateInputSize = frame.InitialCredit

// lateInput is a prefix of the client's stream after the snapshot, which ends at offset.
type lateInput struct {
	offset    frame.Offset
	data, fin []byte
	// isComplete is set after the Fin frame, and after the first byte that did not fit.
	isComplete bool
}

func (input *lateInput) addData(data []byte) {
	if !input.isComplete {
		size := min(len(data), maxLateInputSize-len(input.data))
		input.data, input.isComplete = append(input.data, data[:size]...), size < len(data)
	}
}

func (input *lateInput) addFin(payload []byte) {
	if !input.isComplete {
		input.fin, input.isComplete = bytes.Clone(payload), true
	}
}

// acceptLateInput takes the report of the previous holder, for a session whose client has not attached since.
func (s *relay) acceptLateInput(report *ovgatev1.TransferClientLoss) {
	if !s.machine.IsDetached() || frame.Offset(report.Offset) != s.machine.ToGuest.Offset() {
		return
	}
	if len(report.Data) > 0 {
		s.OnClientData(report.Data)
	}
	if report.Fin != nil {
		s.OnClientFin(report.Fin)
	}
}
