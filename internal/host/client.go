package host

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// baseURL has a host name that is never resolved.
const baseURL = "http://host"

// watchRetryInterval bounds the time between an agent's restart and the hypervisor's reaction.
const watchRetryInterval = 20 * time.Millisecond

// Client implements API over the socket of a standalone agent. It supports only TAPPort.
// It holds no connection between calls.
type Client struct {
	socketPath string
}

var _ API = (*Client)(nil)

// NewClient returns a Client for the agent whose api-socket is socketPath.
func NewClient(socketPath string) *Client { return &Client{socketPath: socketPath} }

// NewHostStub returns a stub of HostService.
func (client *Client) NewHostStub() ovgatev1connect.HostServiceClient { return client.newStub(nil) }

// NewQEMUStub returns a stub of QEMUService.
func (client *Client) NewQEMUStub() ovgatev1connect.QEMUServiceClient {
	return ovgatev1connect.NewQEMUServiceClient(client.newHTTPClient(nil), baseURL)
}

func (client *Client) newStub(file *os.File) ovgatev1connect.HostServiceClient {
	return ovgatev1connect.NewHostServiceClient(client.newHTTPClient(file), baseURL, connect.WithAcceptCompression("gzip", nil, nil))
}

// newHTTPClient returns a client that makes one connection for each call, and passes file on it unless that is nil.
func (client *Client) newHTTPClient(file *os.File) *http.Client {
	transport := &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			connection, err := (&net.Dialer{}).DialContext(ctx, "unix", client.socketPath)
			if err != nil {
				return nil, err
			}
			return &sendingConnection{UnixConn: connection.(*net.UnixConn), file: file}, nil
		},
	}
	return &http.Client{Transport: transport}
}

// refusalError is an agent's error message that matches one of the refusals of API.
type refusalError struct {
	error
	refusal error
}

func (err refusalError) Unwrap() error { return err.refusal }

func convertError(err error) error {
	for refusal, code := range refusalCodes {
		if err != nil && connect.CodeOf(err) == code {
			return refusalError{err, refusal}
		}
	}
	return err
}

// callWithPort makes a call that connects port, and returns the VM's epoch.
func (client *Client) callWithPort(port Port, call func(ovgatev1connect.HostServiceClient, *ovgatev1.TAPDevice) (*ovgatev1.AttachResponse, error)) (model.Epoch, error) {
	tapPort, isTAP := port.(TAPPort)
	if !isTAP {
		return 0, fmt.Errorf("port is a %T, expected a TAPPort for a standalone agent: %w", port, ErrInvalid)
	}
	device := &ovgatev1.TAPDevice{Mac: tapPort.MAC.String()}
	if tapPort.File == nil {
		device.Name = tapPort.Name
	}
	if tapPort.Router.IsValid() {
		device.Router = tapPort.Router.String()
	}
	response, err := call(client.newStub(tapPort.File), device)
	return model.Epoch(response.GetEpoch()), convertError(err)
}

// Attach implements API.
func (client *Client) Attach(ctx context.Context, vm VM, epoch model.Epoch, port Port) (model.Epoch, error) {
	return client.callWithPort(port, func(stub ovgatev1connect.HostServiceClient, device *ovgatev1.TAPDevice) (*ovgatev1.AttachResponse, error) {
		return stub.Attach(ctx, &ovgatev1.AttachRequest{Vm: encodeVM(vm), Epoch: uint64(epoch), Device: device})
	})
}

// Offer implements API.
func (client *Client) Offer(ctx context.Context, id model.VMID) ([]byte, error) {
	response, err := client.NewHostStub().Offer(ctx, &ovgatev1.OfferRequest{VmId: id.String()})
	return response.GetOffer(), convertError(err)
}

// Prepare implements API.
func (client *Client) Prepare(ctx context.Context, offer []byte) (model.Host, error) {
	response, err := client.NewHostStub().Prepare(ctx, &ovgatev1.PrepareRequest{Offer: offer})
	return wire.DecodeHost(response.GetDestination()), convertError(err)
}

// PrepareDevice implements API.
func (client *Client) PrepareDevice(ctx context.Context, id model.VMID, port Port) error {
	tapPort, _ := port.(TAPPort)
	if tapPort.File == nil {
		return nil
	}
	_, err := client.newStub(tapPort.File).PrepareDevice(ctx, &ovgatev1.PrepareDeviceRequest{VmId: id.String()})
	return convertError(err)
}

// Pause implements API.
func (client *Client) Pause(ctx context.Context, id model.VMID, destination model.Host) ([]byte, model.Epoch, error) {
	response, err := client.NewHostStub().Pause(ctx, &ovgatev1.PauseRequest{VmId: id.String(), Destination: wire.EncodeHost(destination)})
	return response.GetHandoff(), model.Epoch(response.GetEpoch()), convertError(err)
}

// Resume implements API.
func (client *Client) Resume(ctx context.Context, handoff []byte, port Port) (model.Epoch, error) {
	return client.callWithPort(port, func(stub ovgatev1connect.HostServiceClient, device *ovgatev1.TAPDevice) (*ovgatev1.AttachResponse, error) {
		return stub.Resume(ctx, &ovgatev1.ResumeRequest{Handoff: handoff, Device: device})
	})
}

// Abort implements API.
func (client *Client) Abort(ctx context.Context, handoff []byte, port Port) (model.Epoch, error) {
	return client.callWithPort(port, func(stub ovgatev1connect.HostServiceClient, device *ovgatev1.TAPDevice) (*ovgatev1.AttachResponse, error) {
		return stub.Abort(ctx, &ovgatev1.ResumeRequest{Handoff: handoff, Device: device})
	})
}

// Cancel implements API.
func (client *Client) Cancel(ctx context.Context, id model.VMID) error {
	_, err := client.NewHostStub().Cancel(ctx, &ovgatev1.CancelRequest{VmId: id.String()})
	return convertError(err)
}

// Detach implements API.
func (client *Client) Detach(ctx context.Context, id model.VMID, epoch model.Epoch) error {
	_, err := client.NewHostStub().Detach(ctx, &ovgatev1.DetachRequest{VmId: id.String(), Epoch: uint64(epoch)})
	return convertError(err)
}

// Delete implements API.
func (client *Client) Delete(ctx context.Context, id model.VMID) error {
	_, err := client.NewHostStub().Delete(ctx, &ovgatev1.DeleteRequest{VmId: id.String()})
	return convertError(err)
}

// GetStatus implements API.
func (client *Client) GetStatus(ctx context.Context) (Status, error) {
	response, err := client.NewHostStub().GetStatus(ctx, &ovgatev1.GetStatusRequest{})
	if err != nil {
		return Status{}, convertError(err)
	}
	status := Status{Host: wire.DecodeHost(response.Host), RebootSafe: response.RebootSafe, AwaitedGateways: response.AwaitedGateways}
	for _, vm := range response.Vms {
		id, err := model.ParseVMID(vm.VmId)
		if err != nil {
			return Status{}, fmt.Errorf("decode host status: %w", err)
		}
		status.VMs = append(status.VMs, VMStatus{
			Location: model.Location{VM: id, Epoch: model.Epoch(vm.Epoch), State: model.State(vm.State), Host: wire.DecodeHost(vm.Host)},
			Role:     vm.Role, ConnectionCount: int(vm.ConnectionCount), AwaitedGateways: vm.AwaitedGateways, QEMUState: vm.QemuState,
		})
	}
	return status, nil
}

// Watch calls onStart each time it reaches a new agent process, including the first, until ctx
// ends. The hypervisor attaches its running VMs there.
func (client *Client) Watch(ctx context.Context, onStart func()) {
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, watchRetryInterval) {
		if stream, err := client.NewHostStub().Watch(ctx, &ovgatev1.WatchRequest{}); err == nil {
			for stream.Receive() {
				onStart()
			}
			stream.Close()
		}
	}
}
