package host

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/host/datapath"
	"github.com/ovgate/ovgate/internal/model"
)

func (cluster *testCluster) newStandaloneConfig(name string) Config {
	config := cluster.newConfig(name)
	config.APISocket = filepath.Join(config.DataDirectory, "api")
	return config
}

func TestClientMigratesTAPAndFollowsRestart(t *testing.T) {
	port, listener := startLinuxGuest(t)
	cluster := newTestCluster(t)
	gateway, vm := cluster.startGateway("gateway-0", ingressAddress), newTestVM()
	sourceConfig, destinationConfig := cluster.newStandaloneConfig("a"), cluster.newStandaloneConfig("b")
	source, destination := NewClient(sourceConfig.APISocket), NewClient(destinationConfig.APISocket)
	gateway.greet(cluster.startAgent(&sourceConfig))
	agent := cluster.startAgent(&destinationConfig)
	attachVM(t, source, vm, 1, port)
	migrateVM(t, source, destination, vm, port)
	gateway.waitForLocation(vm, 2, model.StateRunning, agent)
	dial := gateway.newDialer(vm)
	acceptIdleConnections(t, dial, listener, 1)
	waitUntil(t, "the client and the agent report the same status", func() bool {
		status, err := destination.GetStatus(t.Context())
		return err == nil && len(status.VMs) == 1 && status.VMs[0].ConnectionCount == 1 && reflect.DeepEqual(status, agent.buildStatus())
	})

	starts := make(chan struct{}, 2)
	var watcher sync.WaitGroup
	t.Cleanup(watcher.Wait)
	watcher.Go(func() { destination.Watch(t.Context(), func() { starts <- struct{}{} }) })
	receiveValue(t, starts)
	requireSuccess(t, agent.Close())
	cluster.startAgent(&destinationConfig)
	receiveValue(t, starts)
	attachVM(t, destination, vm, 2, port)
	acceptIdleConnections(t, dial, listener, 1)
	requireSuccess(t, destination.Delete(t.Context(), vm.ID))
}

func TestClientReportsRefusals(t *testing.T) {
	cluster := newTestCluster(t)
	config := cluster.newStandaloneConfig("a")
	// A killed agent leaves its socket behind.
	stale, err := net.ListenUnix("unix", &net.UnixAddr{Name: config.APISocket, Net: "unix"})
	requireSuccess(t, err)
	stale.SetUnlinkOnClose(false)
	stale.Close()
	agent, client, vm := cluster.startAgent(&config), NewClient(config.APISocket), newTestVM()

	regularFile, err := os.Create(filepath.Join(t.TempDir(), "file"))
	requireSuccess(t, err)
	defer regularFile.Close()
	for _, port := range []Port{TAPPort{File: regularFile}, TAPPort{}, TAPPort{Name: "missing0"}, datapath.NewMemoryPort(nil)} {
		_, err = client.Attach(t.Context(), vm, 1, port)
		requireError(t, err, ErrInvalid)
	}
	_, err = client.Offer(t.Context(), vm.ID)
	requireError(t, err, ErrNotFound)
	_, err = client.Prepare(t.Context(), []byte("not an offer"))
	requireError(t, err, ErrInvalid)
	attachVM(t, agent, vm, 1, newRecordingGuest())
	_, _, err = client.Pause(t.Context(), vm.ID, agent.Host())
	requireError(t, err, ErrInvalid)
	requireError(t, client.Cancel(t.Context(), vm.ID), ErrConflict)
}

func TestDescriptorServesOnlyOneVM(t *testing.T) {
	for name, sendsSecondDescriptor := range map[string]bool{"own descriptor": true, "no descriptor": false} {
		t.Run(name, func(t *testing.T) {
			firstPort, _ := startLinuxGuest(t)
			secondPort, _ := startLinuxGuest(t)
			cluster := newTestCluster(t)
			config := cluster.newStandaloneConfig("a")
			cluster.startAgent(&config)
			connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: config.APISocket, Net: "unix"})
			requireSuccess(t, err)
			defer connection.Close()
			requireSuccess(t, connection.SetDeadline(time.Now().Add(testTimeout)))
			requireAttachStatus := func(id model.VMID, file *os.File, expectedStatus int) {
				t.Helper()
				const format = "POST /ovgate.v1.HostService/Attach HTTP/1.1\r\nHost: host\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
				request := fmt.Sprintf(`{"vm": {"id": %q, "vni": 5001, "address": "10.1.0.5"}}`, id)
				_, err := fmt.Fprintf(&sendingConnection{UnixConn: connection, file: file}, format, len(request), request)
				requireSuccess(t, err)
				response, err := http.ReadResponse(bufio.NewReader(connection), nil)
				requireSuccess(t, err)
				body, err := io.ReadAll(response.Body)
				requireSuccess(t, errors.Join(err, response.Body.Close()))
				if response.StatusCode != expectedStatus {
					t.Fatalf("Attach returned %d %s, expected %d", response.StatusCode, body, expectedStatus)
				}
			}
			firstID := model.NewVMID()
			requireAttachStatus(firstID, firstPort.(TAPPort).File, http.StatusOK)
			requireAttachStatus(firstID, nil, http.StatusOK)
			if !sendsSecondDescriptor {
				secondPort = TAPPort{}
			}
			requireAttachStatus(model.NewVMID(), secondPort.(TAPPort).File, http.StatusBadRequest)
		})
	}
}

// The body is never sent, so only a refusal that precedes its reading arrives.
func TestOversizedRequestIsRefusedBeforeItsBody(t *testing.T) {
	cluster := newTestCluster(t)
	config := cluster.newStandaloneConfig("a")
	cluster.startAgent(&config)
	for method, limit := range map[string]int{"Resume": maxTransferRequestSize, "Attach": maxOtherRequestSize} {
		connection, err := net.Dial("unix", config.APISocket)
		requireSuccess(t, err)
		defer connection.Close()
		requireSuccess(t, connection.SetDeadline(time.Now().Add(testTimeout)))
		const format = "POST /ovgate.v1.HostService/%s HTTP/1.1\r\nHost: host\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n"
		_, err = fmt.Fprintf(connection, format, method, limit+1)
		requireSuccess(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		requireSuccess(t, err)
		body, err := io.ReadAll(response.Body)
		requireSuccess(t, errors.Join(err, response.Body.Close()))
		if expected := fmt.Sprint("expected at most ", limit); !strings.Contains(string(body), expected) {
			t.Errorf("%s returned %q, expected it to contain %q", method, body, expected)
		}
	}
}

func TestStartNamesEveryInvalidSetting(t *testing.T) {
	_, err := Start(t.Context(), Config{Controls: []string{"control"}, TunnelListen: "0.0.0.0", MTU: 100}, Options{})
	for _, name := range []string{"credentials", "data-dir", "controls", "tunnel-listen", "mtu"} {
		if err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("error is %v, expected it to name %s", err, name)
		}
	}
}
