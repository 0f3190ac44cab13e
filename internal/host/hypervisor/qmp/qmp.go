// Package qmp follows the run state of a guest through the QEMU Machine Protocol. It sends no
// command that changes the guest.
package qmp

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// PollInterval is the time between a reply to query-status and the next query, which makes up for a missing event.
	PollInterval    = 250 * time.Millisecond
	greetingTimeout = 3 * time.Second
	// maxMessageSize exceeds every event that QEMU sends.
	maxMessageSize = 1 << 20
)

// message holds the members of a QMP message that the package reads.
type message struct {
	Event  string `json:"event"`
	Return *struct {
		Running *bool `json:"running"`
	} `json:"return"`
	Error *struct {
		Description string `json:"desc"`
	} `json:"error"`
}

// CheckGreeting fails unless QEMU serves a connection to socketPath. QEMU serves one client at a time. A second one
// would wait in the backlog, and take the monitor when its owner, such as libvirt, reconnects.
func CheckGreeting(socketPath string) error {
	connection, err := net.DialTimeout("unix", socketPath, greetingTimeout)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err = connection.SetReadDeadline(time.Now().Add(greetingTimeout)); err == nil {
		_, err = connection.Read(make([]byte, 1))
	}
	if err != nil {
		return fmt.Errorf("the QMP socket sends no greeting, so another client has it: %w", err)
	}
	return nil
}

// Follow connects to the monitor at socketPath, and calls report with the guest's run state at each
// STOP and RESUME event and after each poll. It returns the error that ends the connection.
func Follow(ctx context.Context, socketPath string, report func(isRunning bool)) error {
	connection, err := (&net.Dialer{}).DialContext(ctx, "unix", socketPath)
	if err != nil {
		return err
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { connection.Close() })
	replies := make(chan struct{}, 1)
	sender.Go(func() { sendCommands(ctx, connection, replies) })
	return readMessages(connection, report, func() {
		select {
		case replies <- struct{}{}:
		default:
		}
	})
}

// sendCommands has one command outstanding, because QEMU answers none during a migration's blackout.
func sendCommands(ctx context.Context, connection io.Writer, replies <-chan struct{}) {
	for command, delay := "qmp_capabilities", time.Duration(0); ; command, delay = "query-status", PollInterval {
		if _, err := fmt.Fprintf(connection, "{\"execute\":%q}\n", command); err != nil {
			return // The reader gets an error too.
		}
		select {
		case <-ctx.Done():
			return
		case <-replies:
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}

func readMessages(input io.Reader, report func(isRunning bool), handleReply func()) error {
	lines := bufio.NewScanner(input)
	lines.Buffer(nil, maxMessageSize)
	for lines.Scan() {
		var received message
		if err := json.Unmarshal(lines.Bytes(), &received); err != nil {
			return fmt.Errorf("decode QMP message %.80q, expected one JSON object per line: %w", lines.Bytes(), err)
		}
		switch {
		case received.Error != nil:
			return fmt.Errorf("QMP command failed: %.200s", received.Error.Description)
		case received.Event == "STOP" || received.Event == "RESUME":
			report(received.Event == "RESUME")
		case received.Return != nil:
			if received.Return.Running != nil {
				report(*received.Return.Running)
			}
			handleReply()
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("read QMP message: %w", err)
	}
	return io.EOF
}
