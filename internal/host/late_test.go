package host

import (
	"encoding/base64"
	"fmt"
	"net"
	"testing"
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
