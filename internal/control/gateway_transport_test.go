package control

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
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

func TestManyGatewaysHoldABoundedNumberOfDescriptors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gatewayCount, callsPerGateway, descriptorLimit = 50, 8, 1024
		var socketCount, maxSocketCount int
		var mutex sync.Mutex
		addSockets := func(delta int) {
			mutex.Lock()
			defer mutex.Unlock()
			socketCount += delta
			maxSocketCount = max(maxSocketCount, socketCount)
		}
		dial := func(context.Context, string, string) (net.Conn, error) {
			addSockets(1)
			local, remote := net.Pipe()
			go func() {
				defer remote.Close()
				_, _ = http.ReadRequest(bufio.NewReader(remote))
				time.Sleep(time.Second)
				addSockets(-1)
				_, _ = io.WriteString(remote, "HTTP/1.1 204 No Content\r\n\r\n")
			}()
			return local, nil
		}
		client := &http.Client{Transport: newGatewayTransport(Options{DialContext: dial}, nil, descriptorLimit)}
		var calls sync.WaitGroup
		for index := range gatewayCount * callsPerGateway {
			calls.Go(func() {
				if response, err := client.Get(fmt.Sprintf("http://gateway-%d.invalid", index%gatewayCount)); err != nil {
					t.Error(err)
				} else {
					response.Body.Close()
				}
			})
		}
		if calls.Wait(); maxSocketCount != descriptorLimit/8 {
			t.Errorf("the calls held up to %d sockets, expected %d", maxSocketCount, descriptorLimit/8)
		}
	})
}
