package record

import (
	"errors"
	"net/netip"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/internal/model"
)

type collector struct {
	sent      []Sent
	delivered []Delivered
	events    []Event
}

func (c *collector) VisitSent(sent Sent) error { c.sent = append(c.sent, sent); return nil }
func (c *collector) VisitEvent(event Event) error {
	c.events = append(c.events, event)
	return nil
}

func (c *collector) VisitDelivered(delivered Delivered) error {
	c.delivered = append(c.delivered, delivered)
	return nil
}

func writeRecords(t testing.TB, count int) (*Writer, collector) {
	writer, err := Create(t.TempDir(), "test")
	if err != nil {
		t.Fatal(err)
	}
	var written collector
	for index := range uint32(count) {
		session, side, time := SessionID{Slot: index * 7919, Generation: index % 5}, Side(index%2), int64(1e15)-int64(index%3)*1e9
		written.sent = append(written.sent, Sent{session, side, index, index % 16385, index%3 == 0, time, int64(index) - 2, index % 4})
		written.delivered = append(written.delivered, Delivered{session, side, index, time + 5})
		written.events = append(written.events, Event{
			Type: EventAccept, Session: session, Side: side, Time: time,
			Accept: &Accept{VM: model.VMID{1}, Peer: netip.MustParseAddrPort("198.19.240.1:1024")},
		})
		writer.WriteSent(written.sent[index])
		writer.WriteDelivered(written.delivered[index])
		writer.WriteEvent(written.events[index])
	}
	return writer, written
}

func TestRecordsAreReadableWithoutClose(t *testing.T) {
	writer, written := writeRecords(t, 3000) // The file grows twice.
	defer writer.Close()
	var read collector
	machine, err := ReadFile(writer.file.Name(), &read)
	if expected, _ := os.Hostname(); err != nil || machine != expected {
		t.Fatalf("ReadFile returned %q and %v, expected machine %q", machine, err, expected)
	}
	if !reflect.DeepEqual(read, written) {
		t.Error("the records that were read differ from those that were written")
	}
}

func TestWriteFailureMakesTheFileUnreadable(t *testing.T) {
	writer, _ := writeRecords(t, 1)
	failure := errors.New("disk full")
	writer.truncateRecords(failure)
	writer.WriteDelivered(Delivered{})
	if err := writer.Close(); !errors.Is(err, failure) {
		t.Errorf("Close returned %v, expected %v", err, failure)
	}
	if _, err := ReadFile(writer.file.Name(), &collector{}); err == nil || !strings.Contains(err.Error(), "discarded") {
		t.Errorf("ReadFile returned %v, expected an error about discarded records", err)
	}
}

func FuzzDecodeFile(f *testing.F) {
	writer, _ := writeRecords(f, 3)
	defer writer.Close()
	f.Add(append([]byte(nil), writer.mapping[:writer.size]...))
	f.Fuzz(func(t *testing.T, data []byte) {
		var read collector
		_, _ = decodeFile(data, &read)
		for _, event := range read.events {
			if event.Side > Guest {
				t.Errorf("side is %d, expected client or guest", event.Side)
			}
		}
	})
}
