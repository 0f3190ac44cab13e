package clientleg

import (
	"fmt"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// maxImportedSize exceeds every size in the state of a plain leg.
const maxImportedSize = 4 * frame.MaxWindow

// CanExport reports whether another process can continue leg with its socket and the result of ExportPlain.
func CanExport(leg Leg) bool {
	_, isPlain := leg.(*plainLeg)
	return isPlain
}

// ExportPlain copies the state of an open leg that CanExport. The leg must neither read nor write afterwards,
// unless the snapshot is discarded.
func ExportPlain(client Leg) *ovgatev1.PlainClientSnapshot {
	leg := client.(*plainLeg)
	leg.flushStaged()
	leg.isShared = true
	snapshot := &ovgatev1.PlainClientSnapshot{
		Unsent: make([]byte, leg.unsent.Len()), WriteErrno: uint32(leg.writeErrno), IsFinishing: leg.isFinishing, IsFinDue: leg.isFinDue,
		IsReadable: leg.isReadable, MustReadUntilEmpty: leg.mustReadUntilEmpty, IsRtoCapped: leg.isRTOCapped,
		ReadCredit: leg.readCredit, HasReadEof: leg.hasReadEOF, IsClientLost: leg.isClientLost,
		BufferShare: uint32(leg.buffer.share), BufferOverhead: uint32(leg.buffer.overhead), CoveredAckCount: leg.buffer.coveredAckCount,
		IsCompacting: leg.buffer.isCompacting, IsLocked: leg.buffer.isLocked, IsClamped: leg.buffer.isClamped,
		WindowExtension: uint32(leg.window.extension), ReservedWindowExtension: uint32(leg.window.reservedExtension),
	}
	leg.unsent.CopyTo(snapshot.Unsent, 0)
	if hidden := leg.hiddenSilence; hidden != nil {
		snapshot.HiddenSilence = &ovgatev1.HiddenSilenceSnapshot{
			AnswerAgeNs: int64(time.Since(hidden.answerTime)), InjectionAgeNs: int64(time.Since(hidden.injectionTime)), WasUnreachable: hidden.wasUnreachable,
		}
	}
	return snapshot
}

// ImportPlain is the inverse of ExportPlain. It does not touch the socket, whose descriptor is -1 if it has closed.
// The owner later calls ContinueInput, since the leg may have scheduled that in the other process.
func (group *Group) ImportPlain(descriptor int, snapshot *ovgatev1.PlainClientSnapshot, handler PlainHandler) (Leg, error) {
	credit := int64(snapshot.ReadCredit)
	size := max(credit, -credit, int64(len(snapshot.Unsent)), int64(max(snapshot.BufferShare, snapshot.BufferOverhead, snapshot.WindowExtension, snapshot.ReservedWindowExtension)))
	if size > maxImportedSize {
		return nil, fmt.Errorf("the client leg has a size of %d bytes, expected at most %d", size, maxImportedSize)
	}
	leg := &plainLeg{
		socket: socket{
			group: group, handler: handler, descriptor: int32(descriptor), writeErrno: uint16(snapshot.WriteErrno), isFinishing: snapshot.IsFinishing, isFinDue: snapshot.IsFinDue,
			isReadable: snapshot.IsReadable, mustReadUntilEmpty: snapshot.MustReadUntilEmpty, mayHaveOutput: true, isRTOCapped: snapshot.IsRtoCapped,
		},
		memory: handler, readCredit: snapshot.ReadCredit, hasReadEOF: snapshot.HasReadEof, isClientLost: snapshot.IsClientLost, isShared: true,
		buffer: receiveBuffer{
			share: int32(snapshot.BufferShare), overhead: int32(snapshot.BufferOverhead), coveredAckCount: snapshot.CoveredAckCount,
			isCompacting: snapshot.IsCompacting, isLocked: snapshot.IsLocked, isClamped: snapshot.IsClamped,
		},
		window: receiveWindow{periodStart: group.getTime(), extension: int32(snapshot.WindowExtension), reservedExtension: int32(snapshot.ReservedWindowExtension)},
	}
	leg.unsent.Append(snapshot.Unsent)
	if hidden, now := snapshot.HiddenSilence, time.Now(); hidden != nil {
		leg.hiddenSilence = &hiddenSilence{
			answerTime: now.Add(-time.Duration(hidden.AnswerAgeNs)), injectionTime: now.Add(-time.Duration(hidden.InjectionAgeNs)), wasUnreachable: hidden.WasUnreachable,
		}
	}
	return leg, nil
}

// Close sends nothing while another process has the socket. The socket's events would then reach the next user of the descriptor.
func (leg *plainLeg) Close() {
	if leg.isShared && leg.isOpen() {
		leg.group.Unwatch(leg.Descriptor())
	}
	leg.socket.Close()
}
