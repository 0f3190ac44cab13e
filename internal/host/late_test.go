package host

import (
	"context"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/host/datapath"
	"github.com/ovgate/ovgate/internal/model"
)

func TestPrepareOfAClosedConnectionHasNoEffect(t *testing.T) {
	path := newTestPath(t, newRecordingGuest())
	config := path.cluster.newStandaloneConfig("b")
	destination := path.cluster.startAgent(&config)
	offer, err := path.agent.Offer(t.Context(), path.vm.ID)
	requireSuccess(t, err)
	connection, err := net.Dial("unix", config.APISocket)
	requireSuccess(t, err)
	func() {
		destination.eventMutex.Lock()
		defer destination.eventMutex.Unlock()
		defer connection.Close()
		const format = "POST /ovgate.v1.HostService/Prepare HTTP/1.1\r\nHost: host\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
		request := fmt.Sprintf(`{"offer": %q}`, base64.StdEncoding.EncodeToString(offer))
		_, err = fmt.Fprintf(connection, format, len(request), request)
		requireSuccess(t, err)
		waitUntil(t, "the call is in progress", func() bool { return destination.mesh.GetPeer(path.gateway.incarnation) != nil })
	}()
	waitUntil(t, "the call has ended", func() bool { return getMetric(t, destination, "events_total", "prepare") > 0 })
	if status := destination.buildStatus(); !status.RebootSafe {
		t.Errorf("the status is %+v, expected no VM", status)
	}
}

// newAbandonedContext returns the context of a call on the API socket whose connection is closed.
func newAbandonedContext(t *testing.T) context.Context {
	connection, err := net.ListenUnixgram("unixgram", &net.UnixAddr{})
	requireSuccess(t, err)
	requireSuccess(t, connection.Close())
	ctx := context.WithValue(t.Context(), requestContextKey{}, &http.Request{})
	return context.WithValue(ctx, connectionContextKey{}, &receivingConnection{UnixConn: connection})
}

func TestAbandonedCallDoesNotReplaceTheDevice(t *testing.T) {
	oldPort, _ := startLinuxGuest(t)
	newPort, listener := startLinuxGuest(t)
	path := newTestPath(t, newPort)
	_, err := path.agent.Attach(newAbandonedContext(t), path.vm, 1, oldPort)
	requireError(t, err, errAbandoned)
	path.requireConnection(t, listener)

	handoff, _ := pauseVM(t, path.agent, path.cluster.startHost("b"), path.vm)
	_, err = path.agent.Abort(t.Context(), handoff, newPort)
	requireSuccess(t, err)
	_, err = path.agent.Abort(newAbandonedContext(t), handoff, oldPort)
	requireError(t, err, errAbandoned)
	if path.agent.plane.FindPortUser(oldPort) != nil {
		t.Error("the VM uses the device of the abandoned call")
	}
}

// placingPort makes the agent learn of an operator's placement while Pause closes the port.
type placingPort struct {
	datapath.Device
	place func()
}

func (port placingPort) Open() (datapath.Device, error) { return port, nil }

func (port placingPort) Close() error {
	port.place()
	return nil
}

func TestPauseReturnsItsOwnEpochAfterAPlacement(t *testing.T) {
	guest := newRecordingGuest()
	device, err := guest.Open()
	requireSuccess(t, err)
	var path testPath
	path = newTestPath(t, placingPort{device, func() {
		placed := model.Location{VM: path.vm.ID, Generation: 9, Epoch: 2, State: model.StateRunning, Host: path.agent.Host()}
		path.agent.updateTable(func(now time.Time) { path.agent.table.CheckRecordedLocation(now, placed) })
	}})
	handoff, epoch := pauseVM(t, path.agent, path.cluster.startHost("b"), path.vm)
	if _, err := path.agent.Abort(t.Context(), handoff, guest); epoch != 2 || err != nil {
		t.Fatalf("Pause returned epoch %d, and Abort the error %v; expected epoch 2 and none", epoch, err)
	}
}
