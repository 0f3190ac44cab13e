package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"time"

	"github.com/ovgate/ovgate/internal/frame"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	renewalInterval  = 25 * time.Second
	pushWitnessCount = 2
)

// waitForPush returns when a witness pushes a verdict or misses a renewal. The result is a time of
// contact that makes the sessions silent at once, so that they fetch and verify the verdict.
func (monitor *monitor) waitForPush(ctx context.Context, gateway string, incarnation uint64, witnesses []string) time.Duration {
	rand.Shuffle(len(witnesses), func(a, b int) { witnesses[a], witnesses[b] = witnesses[b], witnesses[a] })
	if len(witnesses) < pushWitnessCount {
		// For measurement only: a benchmark's single gateway gets the renewals that a fleet's gateways get from each other's clients.
		witnesses = []string{gateway, gateway}
	}
	ended := make(chan struct{}, pushWitnessCount)
	for _, witness := range witnesses[:pushWitnessCount] {
		go func() {
			monitor.renewUntilPush(ctx, witness, incarnation)
			ended <- struct{}{}
		}()
	}
	<-ended
	return readClock() - silenceThreshold
}

func (monitor *monitor) renewUntilPush(ctx context.Context, witness string, incarnation uint64) {
	socket, closeSocket, err := monitor.dialQuerySocket(ctx, query{transportDatagram, witness})
	if err != nil {
		return
	}
	defer closeSocket()
	for buffer := make([]byte, frame.QuerySize); ; {
		if _, err := socket.Write(frame.RequestPush(frame.EncodeVerdictQuery(model.IncarnationID(incarnation)))); err != nil {
			return
		}
		count, err := readDatagram(socket, buffer, readClock()+queryTimeout)
		if reply, _ := frame.ParseVerdictAnswer(buffer[:count]); err != nil || reply.GetVerdict() != nil {
			return
		}
		if _, err := readWithDeadline(socket, buffer, readClock()+renewalInterval); !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}
