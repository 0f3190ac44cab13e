package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
)

const (
	// finishedBufferSize holds a client's Finished message, and usually its first request.
	finishedBufferSize = 2 << 10
	// maxTicketCount bounds the records that crypto/tls seals with the application key during a handshake. It sends one.
	maxTicketCount = 8
)

var errTakenOver = errors.New("crypto/tls no longer owns the connection")

// Transport is the net.Conn below a server's tls.Conn. It learns what a Codec needs through the public
// API of crypto/tls alone. Without ConfigureHandshake it only passes calls on.
type Transport struct {
	net.Conn
	clientSecret, serverSecret []byte
	// input has been read from Conn, and not by crypto/tls.
	input []byte
	// isProbing makes Write store its record in probe. After that, isTakenOver keeps crypto/tls off the socket.
	isProbing, isTakenOver bool
	probe                  []byte
}

// ConfigureHandshake returns a copy of config for this connection, which tls.Config.GetConfigForClient may return.
func (transport *Transport) ConfigureHandshake(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.KeyLogWriter = keyLog{transport}
	return config
}

// keyLog receives one line of the NSS key log format for each call.
type keyLog struct{ transport *Transport }

func (log keyLog) Write(line []byte) (_ int, err error) {
	fields := bytes.Fields(line)
	if len(fields) != 3 {
		return 0, fmt.Errorf("TLS key log line has %d fields, expected 3", len(fields))
	}
	switch string(fields[0]) {
	case "CLIENT_TRAFFIC_SECRET_0":
		log.transport.clientSecret, err = hex.AppendDecode(nil, fields[2])
	case "SERVER_TRAFFIC_SECRET_0":
		log.transport.serverSecret, err = hex.AppendDecode(nil, fields[2])
	}
	return len(line), err
}

// Read returns single bytes once the secrets are known, which is before the client can send its Finished
// message. So crypto/tls, which reads only when it needs more, holds no input after that message.
func (transport *Transport) Read(buffer []byte) (int, error) {
	switch {
	case transport.isTakenOver:
		return 0, errTakenOver
	case transport.clientSecret == nil || len(buffer) == 0:
		return transport.Conn.Read(buffer)
	case len(transport.input) == 0:
		if cap(transport.input) == 0 {
			transport.input = make([]byte, 0, finishedBufferSize)
		}
		count, err := transport.Conn.Read(transport.input[:cap(transport.input)])
		if transport.input = transport.input[:count]; count == 0 {
			return 0, err
		}
	}
	buffer[0], transport.input = transport.input[0], transport.input[1:]
	return 1, nil
}

func (transport *Transport) Write(records []byte) (int, error) {
	switch {
	case transport.isProbing:
		transport.probe = append(transport.probe, records...)
		return len(records), nil
	case transport.isTakenOver:
		return 0, errTakenOver
	}
	return transport.Conn.Write(records)
}

// TakeOver makes codec continue conn, which has done its handshake over the Transport and nothing since. It returns
// the input that has followed the handshake. Whatever the result, conn can no longer read or write.
func (transport *Transport) TakeOver(conn *tls.Conn, codec *Codec) (input []byte, err error) {
	state := conn.ConnectionState()
	suite, isKnown := cipherSuites[state.CipherSuite]
	defer func() {
		clear(transport.clientSecret)
		clear(transport.serverSecret)
		transport.isProbing, transport.isTakenOver = false, true
	}()
	if !state.HandshakeComplete || !isKnown || len(transport.clientSecret) != suite.secretSize || len(transport.serverSecret) != suite.secretSize {
		return nil, fmt.Errorf("take over TLS connection: no traffic secrets for cipher suite %#x", state.CipherSuite)
	}
	next := Codec{suite: state.CipherSuite, recordLimit: keyRecordLimit}
	copy(next.inputSecret[:], transport.clientSecret)
	copy(next.outputSecret[:], transport.serverSecret)
	next.input, next.output = next.inputSecret.deriveKey(next.suite), next.outputSecret.deriveKey(next.suite)
	if next.output.sequence, err = transport.findSequence(conn, next.output); err != nil {
		return nil, fmt.Errorf("take over TLS connection: %w", err)
	}
	codec.MoveFrom(&next)
	return transport.input, nil
}

// findSequence returns the number of the next record of conn, which depends on its session tickets. A wrong one
// would reuse a nonce, so it is the number that authenticates a record of conn. That record is never sent.
func (transport *Transport) findSequence(conn *tls.Conn, key trafficKey) (uint64, error) {
	transport.isProbing = true
	if _, err := conn.Write([]byte{0}); err != nil {
		return 0, err
	}
	for sequence := range uint64(maxTicketCount + 1) {
		key.sequence = sequence
		if _, err := key.open(nil, transport.probe); err == nil {
			return sequence, nil
		}
	}
	return 0, fmt.Errorf("no sequence number up to %d authenticates the next record", maxTicketCount)
}
