package cli

import (
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/ovgate/ovgate/internal/cli/sshconfig"
)

// sshProxy has the duties of connect as the ProxyCommand of an OpenSSH client. A nil value has none.
type sshProxy struct {
	client  sshconfig.Client
	streams Streams
	// isStderrDiscarded is the case with ControlPersist.
	isStderrDiscarded bool
	isSessionOpen     atomic.Bool
	// unscopedPath is the ControlPath at which the client must not start a master connection, or empty.
	unscopedPath string
	reservation  sshconfig.Reservation
}

// newSSHProxy returns nil unless an OpenSSH client has started this process.
func (app *application) newSSHProxy() *sshProxy {
	client, isFound := sshconfig.FindClient()
	if !isFound {
		return nil
	}
	proxy := &sshProxy{client: client, streams: app.Streams, isStderrDiscarded: isNullDevice(app.Err)}
	if proxy.isStderrDiscarded {
		app.Err = proxy
	}
	return proxy
}

func isNullDevice(stream io.Writer) bool {
	file, ok := stream.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	nullInfo, nullErr := os.Stat(os.DevNull)
	return err == nil && nullErr == nil && os.SameFile(info, nullInfo)
}

// Write passes the messages of an open session to the client's stderr. reportFailure has the earlier ones.
func (proxy *sshProxy) Write(message []byte) (int, error) {
	if proxy.isSessionOpen.Load() {
		proxy.client.WriteStderr(message)
	}
	return len(message), nil
}

// reportFailure returns err. If stderr is discarded and no session has opened, it first makes the client print err.
func (proxy *sshProxy) reportFailure(err error) error {
	if err == nil || proxy == nil || !proxy.isStderrDiscarded || proxy.isSessionOpen.Load() {
		return err
	}
	if _, writeErr := proxy.streams.Out.Write(sshconfig.FormatDisconnect("\r\n" + formatError(err))); writeErr != nil {
		return err
	}
	// The client writes before it reads the message, and would report only EPIPE if this process had exited.
	isClosed := make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, proxy.streams.In)
		close(isClosed)
	}()
	select {
	case <-isClosed:
	case <-time.After(disconnectTimeout):
	}
	return err
}

// disconnectTimeout limits the wait for a client to read its disconnect message and exit.
const disconnectTimeout = 5 * time.Second

// checkControlPath finds out whether the client would share its connection with commands of another scope.
// It fails if the client demands that, and otherwise leaves it to beginSession to prevent it.
func (proxy *sshProxy) checkControlPath(scope sshconfig.Scope) error {
	if proxy == nil {
		return nil
	}
	master, err := proxy.client.QueryMaster()
	switch {
	case err != nil:
		return newFailure(codeLocal, "use 'ovgate ssh'", "%v", err)
	case master.Path == "" || scope.HasSocket(master.Path):
		return nil
	case !master.IsOptional:
		return newFailure(codeInvalidConfig, "use 'ovgate ssh', or ControlMaster auto",
			"ssh would start a master connection at ControlPath %s, which commands for another tenant could use", master.Path)
	}
	proxy.unscopedPath = master.Path
	return nil
}

// beginSession precedes the first byte to the client, which starts its master connection and goes to the
// background only after its authentication. The end of the client is then sent to signals as SIGHUP.
func (proxy *sshProxy) beginSession(signals chan<- os.Signal) (err error) {
	if proxy == nil {
		return nil
	}
	if proxy.unscopedPath != "" {
		if proxy.reservation, err = sshconfig.ReserveControlPath(proxy.unscopedPath); err != nil {
			return newFailure(codeLocal, "use 'ovgate ssh', or add -S none", "%v", err)
		}
	}
	// The connection may serve other terminals, or outlive the command that started it.
	detachFromTerminal(signals)
	proxy.isSessionOpen.Store(true)
	return nil
}

func (proxy *sshProxy) endSession() {
	if proxy != nil {
		proxy.reservation.Release()
	}
}
