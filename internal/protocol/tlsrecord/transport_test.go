package tlsrecord

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"
)

var getCertificate = sync.OnceValue(func() tls.Certificate {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{NotAfter: time.Now().Add(24 * time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		panic(err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}
})

func newServerConfig() *tls.Config {
	config := &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{getCertificate()}}
	config.SetSessionTicketKeys([][32]byte{{1}})
	return config
}

func newClientConfig() *tls.Config {
	return &tls.Config{InsecureSkipVerify: true, ServerName: "gateway", CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256}}
}

// memoryConn is one end of a connection. A read without input sends the queued output, and then waits for the
// peer's. Once incoming is nil, the test moves the bytes.
type memoryConn struct {
	net.Conn
	input, output      []byte
	incoming, outgoing chan []byte
}

func (conn *memoryConn) Read(buffer []byte) (int, error) {
	if len(conn.input) == 0 && conn.incoming != nil {
		if len(conn.output) > 0 {
			conn.outgoing <- conn.takeOutput()
		}
		conn.input = <-conn.incoming
	}
	if len(conn.input) == 0 {
		return 0, io.ErrNoProgress
	}
	count := copy(buffer, conn.input)
	conn.input = conn.input[count:]
	return count, nil
}

func (conn *memoryConn) Write(data []byte) (int, error) {
	conn.output = append(conn.output, data...)
	return len(data), nil
}

func (*memoryConn) SetWriteDeadline(time.Time) error { return nil }

func (conn *memoryConn) takeOutput() (output []byte) {
	output, conn.output = conn.output, nil
	return output
}

// connection is between a client and a server of crypto/tls, after their handshake.
type connection struct {
	client, server             *tls.Conn
	clientSocket, serverSocket *memoryConn
	transport                  *Transport
}

// connect sends request in the same segment as the client's Finished message.
func connect(t testing.TB, serverConfig, clientConfig *tls.Config, request []byte) connection {
	toServer, toClient := make(chan []byte, 4), make(chan []byte, 4)
	c := connection{clientSocket: &memoryConn{incoming: toClient, outgoing: toServer}, serverSocket: &memoryConn{incoming: toServer, outgoing: toClient}}
	c.transport = &Transport{Conn: c.serverSocket}
	c.client, c.server = tls.Client(c.clientSocket, clientConfig), tls.Server(c.transport, c.transport.ConfigureHandshake(serverConfig))
	clientResult := make(chan error)
	go func() {
		_, err := c.client.Write(request)
		toServer <- c.clientSocket.takeOutput()
		clientResult <- err
	}()
	err := c.server.Handshake()
	close(toClient)
	requireSuccess(t, errors.Join(err, <-clientResult))
	c.clientSocket.incoming, c.serverSocket.incoming = nil, nil
	return c
}

// takeOver returns the codec and the data that the client has sent.
func (c connection) takeOver(t testing.TB) (*Codec, []byte) {
	codec := &Codec{}
	input, err := c.transport.TakeOver(c.server, codec)
	requireSuccess(t, err)
	data, err := decodeParts(codec, slices.Concat(input, c.serverSocket.input), 1000)
	requireSuccess(t, err)
	return codec, data
}

// exchangePayload checks payload in both directions.
func (c connection) exchangePayload(t testing.TB, codec *Codec, payload []byte) {
	t.Helper()
	var err error
	c.clientSocket.input, err = codec.AppendData(c.clientSocket.input, payload)
	requireSuccess(t, err)
	received := make([]byte, len(payload))
	_, err = io.ReadFull(c.client, received)
	requireSuccess(t, err)
	_, err = c.client.Write(received)
	requireSuccess(t, err)
	if echo, err := decodeParts(codec, c.clientSocket.takeOutput(), 1448); err != nil || !bytes.Equal(echo, payload) {
		t.Fatalf("the echo has %d bytes and error %v, expected the %d that were sent", len(echo), err, len(payload))
	}
}

func TestTakeOverAfterEachKindOfHandshake(t *testing.T) {
	for _, requestSize := range []int{0, 1, 1500, 40000} {
		withTickets, withRetry := newClientConfig(), newServerConfig()
		withTickets.ClientSessionCache = tls.NewLRUClientSessionCache(1)
		withRetry.CurvePreferences = []tls.CurveID{tls.CurveP256}
		for _, test := range []struct {
			name               string
			server, client     *tls.Config
			expectedSequence   uint64
			resumes, isRetried bool
		}{
			{"no ticket", newServerConfig(), newClientConfig(), 0, false, false},
			{"ticket", newServerConfig(), withTickets, 1, false, false},
			{"resumption", newServerConfig(), withTickets, 1, true, false},
			{"HelloRetryRequest", withRetry, newClientConfig(), 0, false, true},
		} {
			t.Run(fmt.Sprint(test.name, "/", requestSize), func(t *testing.T) {
				c := connect(t, test.server, test.client, newPayload(requestSize))
				codec, request := c.takeOver(t)
				state := c.server.ConnectionState()
				if !bytes.Equal(request, newPayload(requestSize)) || codec.output.sequence != test.expectedSequence || state.DidResume != test.resumes || state.HelloRetryRequest != test.isRetried {
					t.Fatalf("got %d bytes, sequence %d, resumption %t and retry %t", len(request), codec.output.sequence, state.DidResume, state.HelloRetryRequest)
				}
				_, writeErr := c.server.Write([]byte("a"))
				if _, readErr := c.server.Read(make([]byte, 1)); writeErr == nil || readErr == nil || len(c.serverSocket.output) > 0 {
					t.Fatalf("crypto/tls had the errors %v and %v, and sent %d bytes; expected it to be detached", writeErr, readErr, len(c.serverSocket.output))
				}
				for _, size := range []int{1, 200000, MaxDataSize - 1, MaxDataSize, MaxDataSize + 1, 2 * MaxDataSize} {
					c.exchangePayload(t, codec, newPayload(size))
				}
				requireSuccess(t, c.client.CloseWrite())
				c.clientSocket.input = codec.AppendClose(nil)
				_, serverErr := decodeParts(codec, c.clientSocket.takeOutput(), 100)
				if _, clientErr := c.client.Read(make([]byte, 1)); !errors.Is(serverErr, io.EOF) || !errors.Is(clientErr, io.EOF) {
					t.Fatalf("close_notify gave the errors %v and %v, expected EOF", serverErr, clientErr)
				}
			})
		}
	}
}

func TestTakeOverRefusesWrongSecrets(t *testing.T) {
	for _, damage := range []func(*Transport){
		func(transport *Transport) { transport.clientSecret = nil },
		func(transport *Transport) { transport.serverSecret[0]++ },
	} {
		c, codec := connect(t, newServerConfig(), newClientConfig(), nil), &Codec{}
		damage(c.transport)
		if _, err := c.transport.TakeOver(c.server, codec); err == nil || codec.output.aead != nil {
			t.Fatalf("TakeOver had error %v, expected one and no key", err)
		}
	}
}

// TestKeysAreReplacedAtTheLimit relies on the codec for both keys, since crypto/tls starts no update.
func TestKeysAreReplacedAtTheLimit(t *testing.T) {
	const recordLimit = 10
	c := connect(t, newServerConfig(), newClientConfig(), nil)
	codec, _ := c.takeOver(t)
	codec.recordLimit = recordLimit
	for range 5 * recordLimit {
		c.exchangePayload(t, codec, newPayload(100))
		if codec.input.sequence > recordLimit+1 || codec.output.sequence > recordLimit {
			t.Fatalf("the keys have protected %d and %d records, expected at most %d", codec.input.sequence, codec.output.sequence, recordLimit)
		}
	}
	payload := newPayload(5 * recordLimit * MaxDataSize)
	var err error
	c.clientSocket.input, err = codec.AppendData(nil, payload)
	requireSuccess(t, err)
	if received, _ := io.ReadAll(c.client); !bytes.Equal(received, payload) || codec.output.sequence > recordLimit {
		t.Fatalf("one write delivered %d of %d bytes, and its last key protected %d records", len(received), len(payload), codec.output.sequence)
	}
}

// FuzzAgainstCryptoTLS gives the same authentic records to a Codec and to crypto/tls. Both must return the same
// data, and agree on whether the stream is open, closed or broken. The first byte of a plaintext is its size.
func FuzzAgainstCryptoTLS(f *testing.F) {
	f.Add([]byte("\x02a\x17\x04b\x17\x00\x00\x01\x17\x03\x01\x5a\x15\x03\x01\x00\x15\x02c\x17"), uint8(3))
	f.Add([]byte("\x06\x18\x00\x00\x01\x01\x16\x02a\x17\x03\x18\x00\x16\x04\x00\x01\x00\x16\x02b\x17\x03\x02\x28\x15"), uint8(200))
	f.Add([]byte("\x060\x00000\x16"), uint8(0))
	f.Fuzz(func(t *testing.T, script []byte, partSize uint8) {
		c := connect(t, newServerConfig(), newClientConfig(), nil)
		clientSecret := secret(append(bytes.Clone(c.transport.clientSecret), make([]byte, 16)...))
		suite := c.server.ConnectionState().CipherSuite
		codec, client := newCodecPair(suite)
		codec.inputSecret, codec.input = clientSecret, clientSecret.deriveKey(suite)
		client.outputSecret, client.output = clientSecret, clientSecret.deriveKey(suite)

		var records, handshake []byte
		hasKnownDifference := false
		for len(script) > 0 {
			size := min(int(script[0]), len(script)-1)
			plaintext := script[1 : 1+size]
			script, records = script[1+size:], append(records, sealPlaintexts(client, string(plaintext))...)
			content := bytes.TrimRight(plaintext, "\x00")
			if fragment, isHandshake := bytes.CutSuffix(content, []byte{typeHandshake}); isHandshake {
				handshake = append(handshake, fragment...)
			}
			if len(handshake) == len(keyUpdatePrefix)+1 && bytes.HasPrefix(handshake, []byte(keyUpdatePrefix)) {
				handshake, client.output = nil, client.outputSecret.advanceKey(suite)
			}
			// crypto/tls ignores change_cipher_spec and an empty plaintext. It waits for the end of any handshake
			// message, and counts only whole ones as records without data.
			hasKnownDifference = hasKnownDifference || size == 0 || bytes.HasSuffix(content, []byte{20}) || len(handshake) > 0
		}
		data, err := decodeParts(codec, records, int(partSize)+1)
		c.serverSocket.input = records
		expected, expectedErr := io.ReadAll(c.server)
		isClosed, isOpen := expectedErr == nil, errors.Is(expectedErr, io.ErrNoProgress)
		if _, isViolation := errors.AsType[*violation](err); isViolation && hasKnownDifference && bytes.HasPrefix(expected, data) {
			return
		}
		if !bytes.Equal(data, expected) || errors.Is(err, io.EOF) != isClosed || (err == nil) != isOpen {
			t.Fatalf("got %x and error %v, but crypto/tls has %x and error %v", data, err, expected, expectedErr)
		}
	})
}
