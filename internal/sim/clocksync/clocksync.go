// Package clocksync gives the machines of a run one clock, and states its error.
//
// The reference machine answers UDP time requests. Every other machine estimates its offset each
// second from the exchange with the shortest round trip, and publishes it through package monotime.
// The clock starts at the reference's Unix time, and ignores later changes of any wall clock.
package clocksync

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/ovgate/ovgate/internal/sim/monotime"
)

// A request is requestPrefix and 8 bytes that identify it. The reply appends the reference's time.
const (
	requestPrefix = "ovclock1"
	requestBytes  = len(requestPrefix) + 8
	replyBytes    = requestBytes + 8
)

const (
	estimateInterval = time.Second
	exchangeCount    = 16
	exchangeTimeout  = 50 * time.Millisecond
	// driftDivisor assumes that the rates of two clocks differ by at most 100 ppm.
	driftDivisor = 10_000
	// The published offset moves in steps that are shorter than any interval that a run measures.
	slewInterval = 20 * time.Millisecond
	maxSlewStep  = int64(20 * time.Microsecond)
)

// Estimate describes the clock of one machine from Time until its next Estimate.
type Estimate struct {
	Time int64
	// RoundTrip is the shortest one to the reference.
	RoundTrip time.Duration
	// ErrorBound is half of RoundTrip, plus the possible drift and the correction not yet applied.
	ErrorBound time.Duration
}

// SetToWallClock makes the reference's clock equal to its Unix time.
func SetToWallClock(offset *atomic.Int64) { offset.Add(time.Now().UnixNano() - monotime.Now()) }

// Serve answers time requests until socket is closed.
func Serve(socket *net.UDPConn) {
	buffer := make([]byte, replyBytes)
	for {
		size, peer, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if size == requestBytes && bytes.HasPrefix(buffer, []byte(requestPrefix)) {
			binary.BigEndian.PutUint64(buffer[requestBytes:], uint64(monotime.Now()))
			_, _ = socket.WriteToUDPAddrPort(buffer, peer) // The follower repeats a lost exchange.
		}
	}
}

// exchange is one measurement of the offset from this machine's CLOCK_MONOTONIC to the reference.
type exchange struct {
	systemTime, offset, roundTrip int64
}

func (sample exchange) getErrorBound(systemTime int64) int64 {
	return sample.roundTrip/2 + (systemTime-sample.systemTime)/driftDivisor
}

// Follower keeps an offset equal to that of the reference.
type Follower struct {
	socket *net.UDPConn
	offset *atomic.Int64
	best   *exchange // nil before the first reply
}

// Connect waits for the reference at address, and sets offset.
func Connect(ctx context.Context, address netip.AddrPort, offset *atomic.Int64) (*Follower, error) {
	socket, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	follower := &Follower{socket: socket, offset: offset}
	for follower.measureOffset(); follower.best == nil; follower.measureOffset() {
		select {
		case <-ctx.Done():
			return nil, errors.Join(fmt.Errorf("wait for the clock at %s: %w", address, context.Cause(ctx)), socket.Close())
		case <-time.After(exchangeTimeout):
		}
	}
	offset.Store(follower.best.offset)
	return follower, nil
}

func getSystemTime() int64 { return monotime.ToSystemTime(monotime.Now()) }

// measureOffset keeps the earlier exchange for as long as its error bound is the lowest.
func (follower *Follower) measureOffset() {
	for range exchangeCount {
		sample, err := follower.requestTime()
		if err != nil {
			return
		}
		if best := follower.best; best == nil || sample.getErrorBound(sample.systemTime) <= best.getErrorBound(sample.systemTime) {
			follower.best = &sample
		}
	}
}

func (follower *Follower) requestTime() (exchange, error) {
	if err := follower.socket.SetReadDeadline(time.Now().Add(exchangeTimeout)); err != nil {
		return exchange{}, err
	}
	sendTime := getSystemTime()
	request, reply := binary.BigEndian.AppendUint64([]byte(requestPrefix), uint64(sendTime)), make([]byte, replyBytes)
	_, err := follower.socket.Write(request)
	for err == nil {
		var size int
		if size, err = follower.socket.Read(reply); size == replyBytes && bytes.HasPrefix(reply, request) {
			roundTrip := getSystemTime() - sendTime
			return exchange{sendTime, int64(binary.BigEndian.Uint64(reply[requestBytes:])) - sendTime - roundTrip/2, roundTrip}, nil
		}
	}
	return exchange{}, err
}

// Run follows the reference until ctx ends, closes the socket, and returns one Estimate for each second.
func (follower *Follower) Run(ctx context.Context) (estimates []Estimate) {
	defer follower.socket.Close()
	ticker := time.NewTicker(slewInterval)
	defer ticker.Stop()
	for nextTime := int64(0); ; {
		if getSystemTime() >= nextTime {
			nextTime = getSystemTime() + int64(estimateInterval)
			follower.measureOffset()
			correction := time.Duration(follower.best.offset - follower.offset.Load())
			estimates = append(estimates, Estimate{
				Time: monotime.Now(), RoundTrip: time.Duration(follower.best.roundTrip),
				ErrorBound: time.Duration(follower.best.getErrorBound(nextTime)) + correction.Abs(),
			})
		}
		follower.offset.Add(min(max(follower.best.offset-follower.offset.Load(), -maxSlewStep), maxSlewStep))
		select {
		case <-ctx.Done():
			return estimates
		case <-ticker.C:
		}
	}
}
