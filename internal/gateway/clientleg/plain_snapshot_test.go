package clientleg

import (
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/test/testenv"
)

func TestPlainSnapshotCoversEveryField(t *testing.T) {
	const exported = `socket.unsent socket.hiddenSilence socket.writeErrno socket.isFinishing socket.isFinDue socket.isReadable socket.mustReadUntilEmpty socket.isRTOCapped
		readCredit hasReadEOF isClientLost buffer.share buffer.overhead buffer.coveredAckCount buffer.isCompacting buffer.isLocked buffer.isClamped window.extension window.reservedExtension`
	const rebuilt = `socket.group socket.handler socket.descriptor socket.mayHaveOutput memory isPeerRemote isShared window.periodStart window.periodSize window.isFinal`
	// An open leg has passed preamble on, and only a terminatedLeg sets isDrained.
	const unused = `preamble isDrained`
	testenv.RequireListedFields(t, reflect.TypeFor[plainLeg](), exported, rebuilt, unused)
}

// An accepted snapshot is exported again without a change.
func FuzzImportPlain(f *testing.F) {
	for _, snapshot := range []*ovgatev1.PlainClientSnapshot{
		{Unsent: []byte("unsent"), WriteErrno: 1, ReadCredit: -2, BufferShare: 3, BufferOverhead: 4, WindowExtension: 5, ReservedWindowExtension: 6, CoveredAckCount: 7},
		{IsFinishing: true, IsReadable: true, IsRtoCapped: true, IsClientLost: true, IsLocked: true},
		{IsFinDue: true, IsReadable: true, HasReadEof: true, IsClientLost: true, IsClamped: true},
		{MustReadUntilEmpty: true, IsRtoCapped: true, HasReadEof: true, IsClientLost: true},
		{IsCompacting: true, IsLocked: true, IsClamped: true, HiddenSilence: &ovgatev1.HiddenSilenceSnapshot{WasUnreachable: true}},
		{BufferShare: 1 << 31},
	} {
		encoded, _ := proto.Marshal(snapshot)
		f.Add(encoded)
	}
	group := NewGroup(func() time.Duration { return 1 }, nil, nil)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		snapshot := &ovgatev1.PlainClientSnapshot{}
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, snapshot) != nil {
			return
		}
		leg, err := group.ImportPlain(-1, snapshot, unlimitedMemory{})
		if err != nil {
			return
		}
		exported := ExportPlain(leg)
		snapshot.WriteErrno &= 0xffff
		if hidden := exported.HiddenSilence; hidden != nil {
			hidden.AnswerAgeNs, hidden.InjectionAgeNs = snapshot.HiddenSilence.AnswerAgeNs, snapshot.HiddenSilence.InjectionAgeNs
		}
		if !proto.Equal(exported, snapshot) || leg.(*plainLeg).buffer.share < 0 {
			t.Errorf("the export is %v, expected %v without a negative size", exported, snapshot)
		}
	})
}
