// Package tlsrecord is a server's TLS 1.3 record layer (RFC 8446, section 5) for a connection whose handshake
// crypto/tls has done. It does no I/O, and holds no buffer between records. The ciphers are the standard library's.
package tlsrecord

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ovgate/ovgate/internal/util/bytequeue"
)

// The constants of the protocol.
const (
	// MaxDataSize is the most application data in one record.
	MaxDataSize = 16 << 10
	// BufferSize holds a decrypted record: its data, its content type and its padding.
	BufferSize = MaxDataSize + 1

	headerSize, tagSize = 5, 16
	// headerPrefix is the outer content type and the legacy version of every protected record.
	headerPrefix = "\x17\x03\x03"

	typeAlert, typeHandshake, typeData = 21, 22, 23
	levelWarning, levelFatal           = 1, 2
	// keyUpdatePrefix is the type and the length of a KeyUpdate message. Its last byte says whether the peer must answer.
	keyUpdatePrefix = "\x18\x00\x00\x01"
)

const (
	// keyRecordLimit is the number of records after which a key is replaced. AES-GCM allows 2^24.5 (section 5.5).
	keyRecordLimit = 1 << 24
	// maxIgnoredCount bounds the consecutive records without data, as in crypto/tls.
	maxIgnoredCount = 16
	// A connection's first record has up to dataSizeStep bytes, which fit one segment, and each further one that many
	// more. The peer can use only whole records, so it would get nothing from a connection that breaks early.
	dataSizeStep = 1186
)

// alert is an AlertDescription (section 6).
type alert uint8

const (
	alertCloseNotify       alert = 0
	alertUnexpectedMessage alert = 10
	alertBadRecordMAC      alert = 20
	alertRecordOverflow    alert = 22
	alertIllegalParameter  alert = 47
	alertDecodeError       alert = 50
	alertUserCanceled      alert = 90
)

// ErrClosed is the result of output after an alert of this side, or on a zero Codec.
var ErrClosed = errors.New("the TLS connection takes no more output")

// violation is an error in the peer's records, which a fatal alert answers.
type violation struct {
	alert   alert
	message string
}

func (v *violation) Error() string { return v.message }

func newViolation(description alert, format string, arguments ...any) error {
	return &violation{description, fmt.Sprintf(format, arguments...)}
}

// Codec holds both directions of a connection. It is not safe for concurrent use. Two copies would reuse nonces,
// so only MoveFrom may copy it.
type Codec struct {
	// inputErr is the result of all further input.
	inputErr error
	// partial holds the start of a record whose end has not arrived.
	partial       bytequeue.Queue
	input, output trafficKey
	// recordLimit is keyRecordLimit, except in tests.
	recordLimit uint32
	// dataLimit was the limit on the data of the previous record that was sent.
	dataLimit uint16
	// keyUpdateSize counts the received bytes of a KeyUpdate message that spans records.
	keyUpdateSize uint8
	ignoredCount  uint8
	// isUpdateDue is set if a KeyUpdate must precede the next record, and requestsUpdate if that asks for the peer's.
	isUpdateDue, requestsUpdate bool

	suite                     uint16
	inputSecret, outputSecret secret
}

// MoveFrom takes the state of source, which becomes the zero Codec.
func (codec *Codec) MoveFrom(source *Codec) { *codec, *source = *source, Codec{} }

// Release drops the keys and the buffered input. Decode must not follow.
func (codec *Codec) Release() {
	codec.partial.Clear()
	*codec = Codec{}
}

// Decode consumes input up to the end of one record, and returns that record's application data, if it has any.
// It neither changes nor retains input. data is in buffer, or allocated if buffer has less capacity than BufferSize
// and the record. The error is io.EOF for a close_notify alert. Errors are permanent, and AppendAlert answers them.
func (codec *Codec) Decode(input, buffer []byte) (data, rest []byte, err error) {
	if codec.inputErr != nil {
		return nil, nil, codec.inputErr
	}
	record, rest, err := codec.collectRecord(input)
	if record != nil {
		data, err = codec.openRecord(record, buffer)
		codec.partial.Clear()
	}
	if err != nil {
		codec.inputErr = err
		return nil, nil, err
	}
	return data, rest, nil
}

// collectRecord returns a nil record if input ends before it. It copies only a record that spans inputs.
func (codec *Codec) collectRecord(input []byte) (record, rest []byte, err error) {
	partial := &codec.partial
	if partial.Len() == 0 {
		size, err := getRecordSize(input)
		if err != nil {
			return nil, nil, err
		}
		if size <= len(input) {
			return input[:size], input[size:], nil
		}
	}
	for {
		// Nothing is discarded from the queue, so its bytes are contiguous.
		record = partial.Peek(0)
		switch size, err := getRecordSize(record); {
		case err != nil:
			return nil, nil, err
		case size == len(record):
			return record, input, nil
		case len(input) == 0:
			return nil, nil, nil
		default:
			count := min(size-len(record), len(input))
			partial.Append(input[:count])
			input = input[count:]
		}
	}
}

// getRecordSize returns the size of the record that input starts, or headerSize if input is shorter than that.
func getRecordSize(input []byte) (int, error) {
	if len(input) < headerSize {
		return headerSize, nil
	}
	switch size := int(binary.BigEndian.Uint16(input[len(headerPrefix):])); {
	case string(input[:len(headerPrefix)]) != headerPrefix:
		return 0, newViolation(alertUnexpectedMessage, "TLS record starts with %x, expected %x", input[:len(headerPrefix)], headerPrefix)
	case size > BufferSize+tagSize:
		return 0, newViolation(alertRecordOverflow, "TLS record has %d bytes, expected at most %d", size, BufferSize+tagSize)
	default:
		return headerSize + size, nil
	}
}

func (codec *Codec) openRecord(record, buffer []byte) ([]byte, error) {
	plaintext, err := codec.input.open(buffer[:0], record)
	if err != nil {
		return nil, newViolation(alertBadRecordMAC, "TLS record %d fails authentication", codec.input.sequence)
	}
	// crypto/tls never replaces its key unless the peer asks for that.
	if codec.input.sequence == uint64(codec.recordLimit) {
		codec.isUpdateDue, codec.requestsUpdate = true, true
	}
	if plaintext = bytes.TrimRight(plaintext, "\x00"); len(plaintext) == 0 {
		return nil, newViolation(alertUnexpectedMessage, "TLS record has no content type")
	}
	content, contentType := plaintext[:len(plaintext)-1], plaintext[len(plaintext)-1]
	switch {
	case contentType == typeHandshake:
		err = codec.handleHandshake(content)
	case codec.keyUpdateSize > 0:
		err = newViolation(alertUnexpectedMessage, "TLS record of type %d interrupts a handshake message", contentType)
	case contentType == typeAlert:
		err = parseAlert(content)
	case contentType != typeData:
		err = newViolation(alertUnexpectedMessage, "TLS record has the unexpected type %d", contentType)
	case len(content) > 0:
		codec.ignoredCount = 0
		return content, nil
	}
	if codec.ignoredCount++; err == nil && codec.ignoredCount > maxIgnoredCount {
		err = newViolation(alertUnexpectedMessage, "more than %d consecutive TLS records have no data", maxIgnoredCount)
	}
	return nil, err
}

// parseAlert ignores the level, since every alert but close_notify and user_canceled is fatal (section 6).
func parseAlert(content []byte) error {
	switch {
	case len(content) != 2:
		return newViolation(alertDecodeError, "TLS alert has %d bytes, expected 2", len(content))
	case alert(content[1]) == alertCloseNotify:
		return io.EOF
	case alert(content[1]) == alertUserCanceled:
		return nil
	}
	return fmt.Errorf("the peer sent TLS alert %d", content[1])
}

// handleHandshake takes a fragment of KeyUpdate, the only message that a client may send unasked (section 4.6).
func (codec *Codec) handleHandshake(fragment []byte) error {
	missing := keyUpdatePrefix[codec.keyUpdateSize:]
	count := min(len(fragment), len(missing))
	switch {
	case len(fragment) == 0 || string(fragment[:count]) != missing[:count]:
		return newViolation(alertUnexpectedMessage, "TLS handshake message is not a KeyUpdate")
	case len(fragment) == count:
		codec.keyUpdateSize += uint8(count)
		return nil
	case len(fragment) > count+1:
		return newViolation(alertUnexpectedMessage, "TLS record continues after a KeyUpdate")
	case fragment[count] > 1:
		return newViolation(alertIllegalParameter, "TLS KeyUpdate has request_update %d, expected 0 or 1", fragment[count])
	}
	// One answer before the next record serves any number of requests (section 4.6.3).
	codec.isUpdateDue = codec.isUpdateDue || fragment[count] == 1
	codec.keyUpdateSize, codec.requestsUpdate = 0, false
	codec.input = codec.inputSecret.advanceKey(codec.suite)
	return nil
}

// AppendData appends data to output in records of up to MaxDataSize bytes. It changes data during the call, and restores it.
func (codec *Codec) AppendData(output, data []byte) ([]byte, error) {
	if codec.output.aead == nil {
		return output, ErrClosed
	}
	for len(data) > 0 {
		if codec.isUpdateDue || codec.output.sequence >= uint64(codec.recordLimit) {
			output = codec.appendKeyUpdate(output)
		}
		codec.dataLimit = min(codec.dataLimit+dataSizeStep, MaxDataSize)
		size := int(codec.dataLimit)
		if len(data) <= size {
			return codec.appendRecord(output, data, typeData), nil
		}
		// The cipher needs the content type right after the data. Borrowing the next byte saves a copy.
		next := data[size]
		data[size] = typeData
		output = codec.output.seal(appendHeader(output, size+1), data[:size+1])
		data[size], data = next, data[size:]
	}
	return output, nil
}

// appendHeader also makes room for the body of a record with plaintextSize bytes.
func appendHeader(output []byte, plaintextSize int) []byte {
	output = append(slices.Grow(output, headerSize+plaintextSize+tagSize), headerPrefix...)
	return binary.BigEndian.AppendUint16(output, uint16(plaintextSize+tagSize))
}

func (codec *Codec) appendRecord(output, content []byte, contentType byte) []byte {
	output = appendHeader(output, len(content)+1)
	return codec.output.seal(output, append(append(output[len(output):], content...), contentType))
}

func (codec *Codec) appendKeyUpdate(output []byte) []byte {
	message := []byte(keyUpdatePrefix + "\x00")
	if codec.requestsUpdate {
		message[len(keyUpdatePrefix)] = 1
	}
	output = codec.appendRecord(output, message, typeHandshake)
	codec.isUpdateDue, codec.requestsUpdate = false, false
	codec.output = codec.outputSecret.advanceKey(codec.suite)
	return output
}

// AppendClose appends a close_notify alert, unless the output has ended, and ends the output.
func (codec *Codec) AppendClose(output []byte) []byte {
	return codec.appendLastRecord(output, levelWarning, alertCloseNotify)
}

// AppendAlert appends the fatal alert that answers the error of Decode, if it has one, and then ends the output.
func (codec *Codec) AppendAlert(output []byte) []byte {
	if cause, isViolation := errors.AsType[*violation](codec.inputErr); isViolation {
		return codec.appendLastRecord(output, levelFatal, cause.alert)
	}
	return output
}

func (codec *Codec) appendLastRecord(output []byte, level byte, description alert) []byte {
	if codec.output.aead != nil {
		output = codec.appendRecord(output, []byte{level, byte(description)}, typeAlert)
		codec.output = trafficKey{}
	}
	return output
}
