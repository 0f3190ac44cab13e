package record

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Visitor receives the records of a file in order. An error ends the decoding.
type Visitor interface {
	VisitSent(Sent) error
	VisitDelivered(Delivered) error
	VisitEvent(Event) error
}

// ListFiles returns the paths of the record files in directory.
func ListFiles(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("list record files: %w", err)
	}
	var paths []string
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), fileSuffix) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, nil
}

// ReadFile passes the records of a file to visitor and returns the machine that wrote them.
// The machine is empty if the writer was killed before it had written its header.
func ReadFile(path string, visitor Visitor) (machine string, err error) {
	data, err := os.ReadFile(path)
	if err == nil {
		machine, err = decodeFile(data, visitor)
	}
	if err != nil {
		return "", fmt.Errorf("read record file %s: %w", path, err)
	}
	return machine, nil
}

func decodeFile(data []byte, visitor Visitor) (machine string, err error) {
	if len(data) == 0 || data[0] == typeEnd {
		return "", nil
	}
	header, body, _ := bytes.Cut(data, []byte("\n"))
	machine, found := strings.CutPrefix(string(header), fileHeaderPrefix)
	if !found {
		return "", fmt.Errorf("header is %.40q, expected the prefix %q", header, fileHeaderPrefix)
	}
	for decoder := (decoder{data: body}); len(decoder.data) > 0 && decoder.data[0] != typeEnd; {
		offset := len(data) - len(decoder.data)
		if err := decoder.decodeRecord(visitor); err != nil {
			return "", fmt.Errorf("offset %d: %w", offset, err)
		}
	}
	return machine, nil
}

var errMalformed = errors.New("malformed record")

type decoder struct {
	data         []byte
	previousTime int64
	isMalformed  bool
}

func (decoder *decoder) skipVarint(size int) {
	decoder.isMalformed = decoder.isMalformed || size <= 0
	decoder.data = decoder.data[max(size, 0):]
}

func (decoder *decoder) readUnsigned() uint32 {
	value, size := binary.Uvarint(decoder.data)
	decoder.skipVarint(size)
	return uint32(value)
}

func (decoder *decoder) readSigned() int64 {
	value, size := binary.Varint(decoder.data)
	decoder.skipVarint(size)
	return value
}

func (decoder *decoder) readFrameKey() (session SessionID, index uint32, time int64) {
	session = SessionID{Slot: decoder.readUnsigned(), Generation: decoder.readUnsigned()}
	index = decoder.readUnsigned()
	decoder.previousTime += decoder.readSigned()
	return session, index, decoder.previousTime
}

func (decoder *decoder) decodeRecord(visitor Visitor) error {
	recordType := decoder.data[0]
	decoder.data = decoder.data[1:]
	switch recordType {
	case typeSent, typeSent + byte(Guest):
		sent := Sent{Sender: Side(recordType - typeSent)}
		sent.Session, sent.Index, sent.ScheduledTime = decoder.readFrameKey()
		sizeAndFlag := decoder.readUnsigned()
		sent.ByteCount, sent.EndsMessage = sizeAndFlag>>1, sizeAndFlag&1 == 1
		sent.Lag, sent.PauseTag = decoder.readSigned(), decoder.readUnsigned()
		if decoder.isMalformed {
			return errMalformed
		}
		return visitor.VisitSent(sent)
	case typeDelivered, typeDelivered + byte(Guest):
		delivered := Delivered{Sender: Side(recordType - typeDelivered)}
		delivered.Session, delivered.Index, delivered.Time = decoder.readFrameKey()
		if decoder.isMalformed {
			return errMalformed
		}
		return visitor.VisitDelivered(delivered)
	case typeEvent:
		size := int(decoder.readUnsigned())
		if decoder.isMalformed || size > len(decoder.data) {
			return errMalformed
		}
		var event Event
		if err := json.Unmarshal(decoder.data[:size], &event); err != nil {
			return err
		}
		if event.Side > Guest {
			return errMalformed
		}
		decoder.data = decoder.data[size:]
		return visitor.VisitEvent(event)
	case typeTruncated:
		return errors.New("the writer failed and discarded the remaining records; its log has the cause")
	}
	return fmt.Errorf("record type is %d, which is unknown", recordType)
}
