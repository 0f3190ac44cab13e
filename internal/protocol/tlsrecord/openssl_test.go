package tlsrecord

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// opensslPeer is a Codec whose client is openssl s_client.
type opensslPeer struct {
	*testing.T
	codec  Codec
	socket net.Conn
	// unread is ciphertext from socket.
	unread  []byte
	command *exec.Cmd
	input   io.WriteCloser
	output  io.Reader
	// messageFile lists the TLS messages of both sides.
	messageFile string
}

func startOpenSSL(t *testing.T, suite uint16, arguments ...string) *opensslPeer {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	context.AfterFunc(ctx, func() { listener.Close() })
	peer := &opensslPeer{T: t, messageFile: filepath.Join(t.TempDir(), "messages")}
	peer.command = exec.CommandContext(ctx, "openssl", append([]string{
		"s_client", "-quiet", "-no_ign_eof", "-no-CAfile", "-no-CApath", "-no-CAstore", "-msg", "-msgfile", peer.messageFile,
		"-ciphersuites", tls.CipherSuiteName(suite), "-connect", listener.Addr().String(),
	}, arguments...)...)
	peer.input, err = peer.command.StdinPipe()
	requireSuccess(t, err)
	peer.output, err = peer.command.StdoutPipe()
	requireSuccess(t, errors.Join(err, peer.command.Start()))
	t.Cleanup(func() { _ = peer.command.Wait() }) // The test's context has ended it.

	peer.socket, err = listener.Accept()
	requireSuccess(t, err)
	context.AfterFunc(ctx, func() { peer.socket.Close() })
	transport := &Transport{Conn: peer.socket}
	server := tls.Server(transport, transport.ConfigureHandshake(newServerConfig()))
	requireSuccess(t, server.Handshake())
	peer.unread, err = transport.TakeOver(server, &peer.codec)
	requireSuccess(t, err)
	return peer
}

// receiveUntil decodes records until isDone reports true for their data.
func (peer *opensslPeer) receiveUntil(isDone func(data []byte) bool) (data []byte, err error) {
	for buffer := make([]byte, 5000); err == nil && !isDone(data); {
		if len(peer.unread) == 0 {
			count, err := peer.socket.Read(buffer)
			requireSuccess(peer, err)
			peer.unread = buffer[:count]
		}
		var content []byte
		content, peer.unread, err = peer.codec.Decode(peer.unread, nil)
		data = append(data, content...)
	}
	return data, err
}

// exchangePayload uses hexadecimal digits, because s_client takes some capital letters for commands.
func (peer *opensslPeer) exchangePayload(size int) {
	peer.Helper()
	payload := hex.AppendEncode(nil, newPayload(size/2))
	records, err := peer.codec.AppendData(nil, payload)
	requireSuccess(peer, err)
	_, err = peer.socket.Write(records)
	requireSuccess(peer, err)
	received := make([]byte, len(payload))
	_, err = io.ReadFull(peer.output, received)
	requireSuccess(peer, err)
	_, err = peer.input.Write(received)
	requireSuccess(peer, err)
	if echo, err := peer.receiveUntil(func(data []byte) bool { return len(data) >= len(payload) }); err != nil || !bytes.Equal(echo, payload) {
		peer.Fatalf("the echo has %d bytes and error %v, expected the %d that were sent", len(echo), err, len(payload))
	}
}

// readMessages waits for the end of s_client.
func (peer *opensslPeer) readMessages() string {
	_ = peer.command.Wait() // The messages show the result.
	messages, err := os.ReadFile(peer.messageFile)
	requireSuccess(peer, err)
	return string(messages)
}

func TestOpenSSL(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip("openssl is not installed")
	}
	for suite := range cipherSuites {
		t.Run(tls.CipherSuiteName(suite), func(t *testing.T) {
			t.Parallel()
			peer := startOpenSSL(t, suite, "-record_padding", "512")
			peer.exchangePayload(40000)
			// The commands are a KeyUpdate without and with a request.
			for _, command := range []string{"k\n", "K\n"} {
				previous := peer.codec
				_, err := io.WriteString(peer.input, command)
				requireSuccess(t, err)
				_, err = peer.receiveUntil(func([]byte) bool { return peer.codec.inputSecret != previous.inputSecret })
				requireSuccess(t, err)
				peer.exchangePayload(100)
				if isAnswered := peer.codec.outputSecret != previous.outputSecret; isAnswered != (command == "K\n") {
					t.Fatalf("the command %q got an answer: %t", command, isAnswered)
				}
			}
			peer.codec.recordLimit = 5
			for range 20 {
				if peer.exchangePayload(100); peer.codec.input.sequence > 6 {
					t.Fatalf("OpenSSL's key has protected %d records, expected an update after 5", peer.codec.input.sequence)
				}
			}
			requireSuccess(t, peer.input.Close())
			if _, err := peer.receiveUntil(func([]byte) bool { return false }); !errors.Is(err, io.EOF) {
				t.Fatalf("the stream ended with error %v, expected EOF", err)
			}
		})
	}
	for expected, appendEnd := range map[string]func(*Codec) []byte{
		"warning close_notify": func(codec *Codec) []byte { return codec.AppendClose(nil) },
		"fatal bad_record_mac": func(codec *Codec) []byte {
			_, _, _ = codec.Decode([]byte(headerPrefix+"\x00\x01a"), nil)
			return codec.AppendAlert(nil)
		},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			peer := startOpenSSL(t, tls.TLS_AES_128_GCM_SHA256)
			_, err := peer.socket.Write(appendEnd(&peer.codec))
			requireSuccess(t, err)
			if messages := peer.readMessages(); !strings.Contains(messages, "<<< TLS 1.3, Alert [length 0002], "+expected) {
				t.Fatalf("OpenSSL did not receive the alert:\n%s", messages)
			}
		})
	}
}
