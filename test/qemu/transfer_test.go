package qemu

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
)

// transferStep exceeds what the client's pipe and socket can hold from before a pause.
const transferStep = 512 << 10

// endlessTransfer sends a pseudorandom stream through cat as fast as the guest takes it, and compares the echo.
type endlessTransfer struct {
	echoedSize atomic.Int64
	err        atomic.Pointer[error]
}

func (s *site) startTransfer(t *testing.T, command *exec.Cmd) *endlessTransfer {
	command.Stdin = rand.NewChaCha8([32]byte{})
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	transfer := &endlessTransfer{}
	var reader sync.WaitGroup
	s.owner.Cleanup(reader.Wait)
	reader.Go(func() {
		err := transfer.compareEcho(output)
		transfer.err.Store(&err)
		_ = command.Wait()
	})
	transfer.waitForProgress(t)
	return transfer
}

func (transfer *endlessTransfer) compareEcho(output io.Reader) error {
	sent := rand.NewChaCha8([32]byte{})
	expected, received := make([]byte, 4096), make([]byte, 4096)
	for {
		_, _ = sent.Read(expected)
		if _, err := io.ReadFull(output, received); err != nil {
			return fmt.Errorf("the transfer has ended: %w", err)
		}
		if !bytes.Equal(received, expected) {
			return fmt.Errorf("the echo differs in the block at offset %d", transfer.echoedSize.Load())
		}
		transfer.echoedSize.Add(int64(len(received)))
	}
}

func (transfer *endlessTransfer) waitForProgress(t *testing.T) {
	t.Helper()
	expected := transfer.echoedSize.Load() + transferStep
	harness.WaitUntil(t, waitTimeout, func() error {
		if err := transfer.err.Load(); err != nil {
			t.Fatal(*err)
		}
		if size := transfer.echoedSize.Load(); size < expected {
			return fmt.Errorf("the transfer has returned %d bytes, expected %d", size, expected)
		}
		return nil
	})
}
