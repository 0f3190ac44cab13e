package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newCodecPair returns two codecs with fixed secrets, each of which decodes the other's output.
func newCodecPair(suite uint16) (server, client *Codec) {
	newCodec := func(input, output secret) *Codec {
		return &Codec{
			suite: suite, recordLimit: keyRecordLimit, inputSecret: input, outputSecret: output,
			input: input.deriveKey(suite), output: output.deriveKey(suite),
		}
	}
	return newCodec(secret{1}, secret{2}), newCodec(secret{2}, secret{1})
}

// sealPlaintexts returns one record for each TLSInnerPlaintext.
func sealPlaintexts(codec *Codec, plaintexts ...string) (records []byte) {
	for _, plaintext := range plaintexts {
		records = codec.output.seal(appendHeader(records, len(plaintext)), []byte(plaintext))
	}
	return records
}

// decodeParts passes input in parts of partSize bytes, up to the first error.
func decodeParts(codec *Codec, input []byte, partSize int) (data []byte, err error) {
	buffer := make([]byte, BufferSize)
	for part := range slices.Chunk(input, partSize) {
		for len(part) > 0 {
			var content []byte
			if content, part, err = codec.Decode(part, buffer); err != nil {
				return data, err
			}
			data = append(data, content...)
		}
	}
	return data, nil
}

func newPayload(size int) []byte {
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(payload)
	return payload
}

func TestDecodeRecords(t *testing.T) {
	const noAlert = alert(255)
	fullData := strings.Repeat("x", MaxDataSize)
	for _, test := range []struct {
		name         string
		plaintexts   []string
		suffix       string
		expectedData string
		// expectedError is a part of the message.
		expectedError string
		expectedAlert alert
	}{
		{"full record", []string{fullData + "\x17"}, "", fullData, "", noAlert},
		{"padding", []string{"a\x00\x17\x00\x00", "b\x17" + strings.Repeat("\x00", MaxDataSize-1)}, "", "a\x00b", "", noAlert},
		{"too much data", []string{"a\x17", fullData + "x\x17"}, "", "a", "at most 16401", alertRecordOverflow},
		{"too much padding", []string{fullData + "\x17\x00"}, "", "", "at most 16401", alertRecordOverflow},
		{"oversized header alone", nil, "\x17\x03\x03\xff\xff", "", "at most 16401", alertRecordOverflow},
		{"only padding", []string{"\x00\x00"}, "", "", "no content type", alertUnexpectedMessage},
		{"no plaintext", []string{""}, "", "", "no content type", alertUnexpectedMessage},
		{"no tag", nil, "\x17\x03\x03\x00\x00", "", "authentication", alertBadRecordMAC},
		{"unprotected close_notify", nil, "\x15\x03\x03\x00\x02\x01\x00", "", "starts with 150303", alertUnexpectedMessage},
		{"change_cipher_spec", nil, "\x14\x03\x03\x00\x01\x01", "", "starts with 140303", alertUnexpectedMessage},
		{"protected change_cipher_spec", []string{"\x01\x14"}, "", "", "unexpected type 20", alertUnexpectedMessage},
		{"close_notify", []string{"a\x17", "\x01\x00\x15", "b\x17"}, "", "a", "EOF", noAlert},
		{"user_canceled", []string{"\x01\x5a\x15", "a\x17"}, "", "a", "", noAlert},
		{"error alert at warning level", []string{"\x01\x50\x15", "a\x17"}, "", "", "alert 80", noAlert},
		{"fragmented alert", []string{"\x01\x15", "\x00\x15"}, "", "", "has 1 bytes", alertDecodeError},
		{"most empty records", slices.Repeat(append(slices.Repeat([]string{"\x17"}, 16), "a\x17"), 2), "", "aa", "", noAlert},
		{"too many empty records", slices.Repeat([]string{"\x17"}, 17), "", "", "no data", alertUnexpectedMessage},
		{"empty handshake record", []string{"\x16"}, "", "", "not a KeyUpdate", alertUnexpectedMessage},
		{"session ticket", []string{"\x04\x00\x00\x01\x00\x16"}, "", "", "not a KeyUpdate", alertUnexpectedMessage},
		{"long KeyUpdate", []string{"\x18\x00\x00\x02\x00\x00\x16"}, "", "", "not a KeyUpdate", alertUnexpectedMessage},
		{"invalid request_update", []string{keyUpdatePrefix + "\x02\x16"}, "", "", "request_update 2", alertIllegalParameter},
		{"message across a key change", []string{keyUpdatePrefix + "\x00\x18\x16"}, "", "", "continues", alertUnexpectedMessage},
		{"data inside a KeyUpdate", []string{"\x18\x00\x16", "a\x17"}, "", "", "interrupts", alertUnexpectedMessage},
		{"previous key after a KeyUpdate", []string{keyUpdatePrefix + "\x00\x16", "a\x17"}, "", "", "authentication", alertBadRecordMAC},
	} {
		for _, partSize := range []int{1, 4, 1000, 1 << 20} {
			server, client := newCodecPair(tls.TLS_AES_128_GCM_SHA256)
			data, err := decodeParts(server, append(sealPlaintexts(client, test.plaintexts...), test.suffix...), partSize)
			if string(data) != test.expectedData || (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
				t.Fatalf("%s in parts of %d: got %d bytes and error %v, expected %d and %q", test.name, partSize, len(data), err, len(test.expectedData), test.expectedError)
			}
			if data, nextErr := decodeParts(server, sealPlaintexts(client, "z\x17"), partSize); !errors.Is(nextErr, err) || err != nil && len(data) > 0 {
				t.Fatalf("%s: the next record gave %q and error %v, expected error %v", test.name, data, nextErr, err)
			}
			sentAlert := noAlert
			if record := server.AppendAlert(nil); len(record) > 0 {
				plaintext, err := client.input.open(nil, record)
				requireSuccess(t, err)
				sentAlert = alert(plaintext[1])
			}
			if _, err := server.AppendData(nil, []byte("a")); sentAlert != test.expectedAlert || errors.Is(err, ErrClosed) != (sentAlert != noAlert) {
				t.Fatalf("%s: sent alert %d, and then output had error %v; expected alert %d", test.name, sentAlert, err, test.expectedAlert)
			}
		}
	}
}

func TestFragmentedKeyUpdatesGetOneAnswer(t *testing.T) {
	for fragmentSize := 1; fragmentSize <= 5; fragmentSize++ {
		server, client := newCodecPair(tls.TLS_AES_256_GCM_SHA384)
		var input []byte
		for range 3 {
			for fragment := range slices.Chunk([]byte(keyUpdatePrefix+"\x01"), fragmentSize) {
				input = client.appendRecord(input, fragment, typeHandshake)
			}
			client.output = client.outputSecret.advanceKey(client.suite)
		}
		if data, err := decodeParts(server, append(input, sealPlaintexts(client, "a\x17")...), 7); string(data) != "a" || err != nil {
			t.Fatalf("fragments of %d bytes: got %q and error %v, expected \"a\"", fragmentSize, data, err)
		}
		output, err := server.AppendData(nil, []byte("b"))
		requireSuccess(t, err)
		const expectedSize = 2*(headerSize+1+tagSize) + len(keyUpdatePrefix) + 1 + len("b")
		if data, err := decodeParts(client, output, 7); string(data) != "b" || err != nil || len(output) != expectedSize || client.isUpdateDue {
			t.Fatalf("the answer has %d bytes, data %q, error %v and request %t; expected one KeyUpdate without a request, and \"b\"", len(output), data, err, client.isUpdateDue)
		}
	}
}

// TestKeysOfRFC8448 uses the server's application traffic secret in section 3 of that document.
func TestKeysOfRFC8448(t *testing.T) {
	var s secret
	_, err := hex.Decode(s[:], []byte("a11af9f05531f856ad47116b45a950328204b4f44bfb6b3a4b4f1f3fcb631643"))
	requireSuccess(t, err)
	const suite, expected = tls.TLS_AES_128_GCM_SHA256, "9f02283b6c9c07efc26bb9f2ac92e356" + "cf782b88dd83549aadf1e984"
	iv := s.deriveKey(suite).iv
	if actual := hex.EncodeToString(append(s.expandLabel(cipherSuites[suite], "key", 16), iv[:]...)); actual != expected {
		t.Fatalf("key and IV are %s, expected %s", actual, expected)
	}
}

func TestOutputEndsWithCloseOrMove(t *testing.T) {
	server, client := newCodecPair(tls.TLS_AES_128_GCM_SHA256)
	var moved Codec
	moved.MoveFrom(server)
	if _, err := decodeParts(client, moved.AppendClose(nil), 100); !errors.Is(err, io.EOF) {
		t.Fatalf("close_notify gave error %v, expected EOF", err)
	}
	for _, codec := range []*Codec{server, &moved} {
		if output, err := codec.AppendData(codec.AppendClose(nil), []byte("a")); len(output) > 0 || !errors.Is(err, ErrClosed) {
			t.Fatalf("got %d bytes and error %v, expected ErrClosed", len(output), err)
		}
	}
}

func TestRecordsStartSmallAndGrow(t *testing.T) {
	server, client := newCodecPair(tls.TLS_AES_128_GCM_SHA256)
	records, err := server.AppendData(nil, newPayload(200<<10))
	requireSuccess(t, err)
	var sizes []int
	for len(records) > 0 {
		var data []byte
		data, records, err = client.Decode(records, nil)
		requireSuccess(t, err)
		sizes = append(sizes, len(data))
	}
	if sizes[0] > 1200 || sizes[13] != MaxDataSize || slices.Max(sizes) != MaxDataSize {
		t.Fatalf("the records have %d bytes, expected one segment at first and %d from the 14th on", sizes, MaxDataSize)
	}
}

func TestRecordsNeedNoAllocation(t *testing.T) {
	server, client := newCodecPair(tls.TLS_AES_128_GCM_SHA256)
	payload, output, buffer := newPayload(MaxDataSize+100), make([]byte, 0, 2*MaxDataSize), make([]byte, BufferSize)
	if count := testing.AllocsPerRun(100, func() {
		records, err := client.AppendData(output, payload)
		for err == nil && len(records) > 0 {
			_, records, err = server.Decode(records, buffer)
		}
		requireSuccess(t, err)
	}); count > 0 {
		t.Fatalf("two records took %v allocations, expected 0", count)
	}
}

// FuzzStream checks that any change to a stream of records leaves a prefix of its data, and that no change leaves all of it.
func FuzzStream(f *testing.F) {
	f.Add(uint16(40000), uint8(2), uint16(1400), uint8(3), uint16(0), []byte{})
	f.Add(uint16(MaxDataSize), uint8(0), uint16(0), uint8(1), uint16(3), []byte{0, 1})
	f.Add(uint16(MaxDataSize+1), uint8(1), uint16(65535), uint8(201), uint16(16420), []byte{0x80})
	suites := []uint16{tls.TLS_AES_128_GCM_SHA256, tls.TLS_AES_256_GCM_SHA384, tls.TLS_CHACHA20_POLY1305_SHA256}
	f.Fuzz(func(t *testing.T, size uint16, suiteIndex uint8, partSize uint16, recordLimit uint8, damageOffset uint16, damage []byte) {
		server, client := newCodecPair(suites[int(suiteIndex)%len(suites)])
		client.recordLimit, client.dataLimit = uint32(recordLimit)+1, uint16(recordLimit%2)*MaxDataSize
		payload := newPayload(int(size))
		records, err := client.AppendData(nil, payload)
		requireSuccess(t, err)
		records, isDamaged := client.AppendClose(records), false
		for index, mask := range damage {
			if offset := int(damageOffset) + index; offset < len(records) && mask != 0 {
				records[offset], isDamaged = records[offset]^mask, true
			}
		}
		sent := bytes.Clone(records)
		data, err := decodeParts(server, records, int(partSize)+1)
		if isComplete := errors.Is(err, io.EOF); isComplete == isDamaged || !bytes.HasPrefix(payload, data) || isComplete && len(data) != len(payload) {
			t.Fatalf("got %d of %d bytes and error %v; damaged: %t", len(data), len(payload), err, isDamaged)
		}
		if !bytes.Equal(payload, newPayload(int(size))) || !bytes.Equal(records, sent) {
			t.Fatal("the codec changed its argument")
		}
	})
}

func BenchmarkAppendData(b *testing.B) {
	server, _ := newCodecPair(tls.TLS_AES_128_GCM_SHA256)
	payload, output := newPayload(256<<10), make([]byte, 0, 512<<10)
	b.SetBytes(int64(len(payload)))
	for b.Loop() {
		_, _ = server.AppendData(output, payload)
	}
}
