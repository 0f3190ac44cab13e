package cli

import (
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ovgate/ovgate/internal/cli/sshconfig"
)

// disconnectTimeout limits the wait for a client to read its disconnect message and exit.
const disconnectTimeout = 5 * time.Second

var errClientHidden = errors.New("the ControlPath of a client of another user or in another PID namespace cannot be checked; " +
	"run connect beside ssh, or set ControlPath none and omit --ssh-host")

// sshProxy has the duties of connect as the ProxyCommand of an OpenSSH client. A nil value has none.
type sshProxy struct {
	client  sshconfig.Client
	streams Streams
	// getSettings waits for a query that runs during the dial.
	getSettings func() ([]sshconfig.ClientSettings, error)
	// isStderrDiscarded is the case with ControlPersist.
	isStderrDiscarded bool
	isSessionOpen     atomic.Bool
	reservations      []sshconfig.Reservation
}

// newSSHProxy returns nil unless an OpenSSH client has started this process as its proxy, or may have.
func (app *application) newSSHProxy() *sshProxy {
	client, isFound := sshconfig.FindClient()
	querySettings := client.QuerySettings
	switch stdin, _ := app.In.(*os.File); {
	case isNullDevice(stdin):
		return nil // That is the stdin of a "Match exec".
	case !isFound && stdin == os.Stdin && sshconfig.IsClientHidden():
		querySettings = func() ([]sshconfig.ClientSettings, error) { return nil, errClientHidden }
	case !isFound:
		return nil
	}
	proxy := &sshProxy{client: client, streams: app.Streams, getSettings: sync.OnceValues(querySettings), isStderrDiscarded: isNullDevice(app.Err)}
	go proxy.getSettings() //nolint:errcheck // beginSession gets the result.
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

// beginSession keeps each ssh that uses the session from sharing its connection with commands outside scope.
// It precedes the first byte to the client, which starts a master connection and goes to the background only after its authentication.
// The end of the client is then sent to signals as SIGHUP.
func (proxy *sshProxy) beginSession(scope sshconfig.Scope, signals chan<- os.Signal) error {
	if proxy == nil {
		return nil
	}
	chain, err := proxy.getSettings()
	if err != nil {
		return newFailure(codeLocal, "check the ssh configuration", "%v", err)
	}
	for _, settings := range chain {
		if err := proxy.preventSharing(scope, settings); err != nil {
			return err
		}
	}
	// The connection may serve other terminals, or outlive the command that started it.
	detachFromTerminal(signals)
	if chain[0].RunsInBackground && hasProducer(os.Stderr) {
		discardStderr() // The caller of ssh waits for the end of that pipe, which ssh itself closes.
	}
	proxy.isSessionOpen.Store(true)
	return nil
}

// preventSharing lets the ssh with settings start a master connection only at a socket of scope, or of one command.
func (proxy *sshProxy) preventSharing(scope sshconfig.Scope, settings sshconfig.ClientSettings) error {
	if settings.MasterPath == "" || scope.HasSocket(settings.MasterPath) || sshconfig.IsCopyIDSocket(settings.MasterPath) {
		return nil
	}
	if !settings.IsMasterOptional {
		return newFailure(codeInvalidConfig, "use 'ovgate ssh', or ControlMaster auto",
			"ssh would start a master connection at ControlPath %s, which commands for another tenant could use", settings.MasterPath)
	}
	reservation, err := sshconfig.ReserveControlPath(settings.MasterPath)
	if err != nil {
		return newFailure(codeLocal, "use 'ovgate ssh', or add -S none", "%v", err)
	}
	proxy.reservations = append(proxy.reservations, reservation)
	return nil
}

func (proxy *sshProxy) endSession() {
	if proxy == nil {
		return
	}
	for _, reservation := range proxy.reservations {
		reservation.Release()
	}
}
