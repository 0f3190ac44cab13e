package control

import (
	"context"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestUnreachableGatewayHoldsFewDescriptors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const kernelDialTimeout, callTimeout = 2 * time.Minute, 5 * time.Second
		var socketCount atomic.Int32
		dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
			socketCount.Add(1)
			defer socketCount.Add(-1)
			select {
			case <-ctx.Done():
			case <-time.After(kernelDialTimeout):
			}
			return nil, os.ErrDeadlineExceeded
		}
		client := &http.Client{Transport: newGatewayTransport(Options{DialContext: dial}, nil, 1024), Timeout: callTimeout}
		for range 128 {
			go func() {
				if response, err := client.Get("https://gateway.invalid"); err == nil {
					response.Body.Close()
					t.Error("a call succeeded, expected a timeout")
				}
			}()
		}
		if synctest.Wait(); socketCount.Load() != 8 {
			t.Errorf("128 calls hold %d sockets, expected 8", socketCount.Load())
		}
		time.Sleep(callTimeout + gatewayDialTimeout)
		if synctest.Wait(); socketCount.Load() != 0 {
			t.Errorf("%d sockets remain after the calls and the dial timeout, expected none", socketCount.Load())
		}
		time.Sleep(kernelDialTimeout)
	})
}
