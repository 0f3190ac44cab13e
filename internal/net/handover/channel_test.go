package handover

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connectChannels(t testing.TB) (sender, receiver *Channel) {
	name := fmt.Sprint(t.Name(), rand.Uint64())
	listener, err := Listen(name)
	requireSuccess(t, err)
	defer listener.Close()
	sender, err = Dial(name)
	requireSuccess(t, err)
	conn, err := listener.AcceptUnix()
	requireSuccess(t, err)
	receiver, err = NewChannel(conn)
	requireSuccess(t, err)
	t.Cleanup(func() { sender.Close(); receiver.Close() })
	return sender, receiver
}

func TestDescriptorsStayWithTheirMessage(t *testing.T) {
	sender, receiver := connectChannels(t)
	reader, writer, err := os.Pipe()
	requireSuccess(t, err)
	defer reader.Close()
	defer writer.Close()
	messages := []struct{ size, descriptorCount int }{{0, 0}, {0, 1}, {10, 0}, {4 << 20, 2}, {1, 0}, {3, MaxDescriptorCount}, {5, 1}}
	sent := make(chan error, 1)
	go func() {
		var err error
		for index, message := range messages {
			descriptors := make([]int, message.descriptorCount)
			for descriptorIndex := range descriptors {
				descriptors[descriptorIndex] = int(writer.Fd())
			}
			err = errors.Join(err, sender.Send(wrapperspb.Bytes(bytes.Repeat([]byte{byte(index)}, message.size)), descriptors...))
		}
		sent <- errors.Join(err, sender.Close())
	}()
	for index, expected := range messages {
		message := &wrapperspb.BytesValue{}
		descriptors, err := receiver.Receive(message)
		requireSuccess(t, err)
		if !bytes.Equal(message.Value, bytes.Repeat([]byte{byte(index)}, expected.size)) || len(descriptors) != expected.descriptorCount {
			t.Errorf("message %d has %d bytes and %d descriptors, expected %v", index, len(message.Value), len(descriptors), expected)
		}
		CloseAll(descriptors)
	}
	requireSuccess(t, <-sent)
	if _, err := receiver.Receive(&wrapperspb.BytesValue{}); !errors.Is(err, io.EOF) {
		t.Errorf("the error after the last message is %v, expected EOF", err)
	}
}

func TestDialWithoutAListenerIsRefused(t *testing.T) {
	if _, err := Dial(fmt.Sprint(t.Name(), rand.Uint64())); !errors.Is(err, unix.ECONNREFUSED) {
		t.Errorf("the error is %v, expected ECONNREFUSED", err)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte{0, 0, 0, 3, 10, 1, 'a', 0, 0})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, input []byte) {
		sender, receiver := connectChannels(t)
		go func() {
			_, _ = sender.Write(input) // The receiver may stop early.
			sender.Close()
		}()
		for count := 0; ; count++ {
			descriptors, err := receiver.Receive(&wrapperspb.BytesValue{})
			if len(descriptors) > 0 || err == nil && count >= len(input)/headerSize {
				t.Fatalf("message %d of an input of %d bytes has %d descriptors and the error %v", count, len(input), len(descriptors), err)
			}
			if err != nil {
				return
			}
		}
	})
}
