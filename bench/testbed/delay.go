package testbed

import (
	"io"
	"net"
	"sync/atomic"
	"time"
)

// maxDelayedReadCount bounds the delayed data of one connection. Beyond it, the sender waits.
const maxDelayedReadCount = 1024

// startDelayProxy returns a second cluster endpoint of the control node. After startDelay, every
// byte from the control node arrives UpdateDelay late. Its connections end with the gateway.
func (o *ovgateDriver) startDelayProxy(controlMachine *Machine) (endpoint string, startDelay func(), err error) {
	listener, err := runInNamespace(controlMachine, func() (net.Listener, error) { return net.Listen("tcp4", controlMachine.getEndpoint(0)) })
	if err != nil {
		return "", nil, err
	}
	o.addCleanup(listener.Close)
	var delay atomic.Int64
	go func() {
		for {
			gateway, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer gateway.Close()
				control, err := runInNamespace(o.Gateway, func() (net.Conn, error) { return net.Dial("tcp4", clusterEndpoint) })
				if err != nil {
					return // The gateway retries.
				}
				defer control.Close()
				go copyWithDelay(gateway, control, &delay)
				_, _ = io.Copy(control, gateway)
			}()
		}
	}()
	return listener.Addr().String(), func() { delay.Store(int64(o.UpdateDelay)) }, nil
}

// copyWithDelay closes writer after reader has ended.
func copyWithDelay(writer io.WriteCloser, reader io.Reader, delay *atomic.Int64) {
	type delayedData struct {
		data    []byte
		dueTime time.Time
	}
	queue := make(chan delayedData, maxDelayedReadCount)
	go func() {
		defer close(queue)
		for {
			buffer := make([]byte, 4096)
			byteCount, err := reader.Read(buffer)
			if err != nil {
				return
			}
			queue <- delayedData{buffer[:byteCount], time.Now().Add(time.Duration(delay.Load()))}
		}
	}()
	defer writer.Close()
	for entry := range queue {
		time.Sleep(time.Until(entry.dueTime))
		_, _ = writer.Write(entry.data) // After a failure, the queue must still drain.
	}
}
