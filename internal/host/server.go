package host

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

const (
	// maxTransferRequestSize holds, in JSON, the offer or handoff of a VM with over a million connections.
	maxTransferRequestSize = 32 << 20
	maxOtherRequestSize    = 64 << 10
)

// transferProcedures are the calls whose request has an offer or a handoff.
var transferProcedures = []string{
	ovgatev1connect.HostServicePrepareProcedure,
	ovgatev1connect.HostServiceResumeProcedure,
	ovgatev1connect.HostServiceAbortProcedure,
	ovgatev1connect.QEMUServicePrepareQEMUProcedure,
}

// refusalCodes maps the refusals of API to their form on the socket.
var refusalCodes = map[error]connect.Code{
	ErrNotFound: connect.CodeNotFound,
	ErrConflict: connect.CodeFailedPrecondition,
	ErrInvalid:  connect.CodeInvalidArgument,
}

type connectionContextKey struct{}

// serveAPI serves HostService and QEMUService on a unix socket that only the agent's user may open.
func (agent *Agent) serveAPI(path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if err := removeStaleSocket(path); err != nil {
		return err
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
	if err != nil {
		return err
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return errors.Join(err, listener.Close())
	}
	mux := http.NewServeMux()
	mux.Handle(ovgatev1connect.NewHostServiceHandler(service{agent}, connect.WithReadMaxBytes(maxTransferRequestSize)))
	mux.Handle(ovgatev1connect.NewQEMUServiceHandler(qemuService{agent}, connect.WithReadMaxBytes(maxTransferRequestSize)))
	server := &http.Server{
		Handler:           limitRequestSize(exposeRequest(mux)),
		Protocols:         &http.Protocols{},
		ReadHeaderTimeout: 10 * time.Second,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionContextKey{}, connection)
		},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	agent.closers = append(agent.closers, server.Close)
	agent.goroutines.Go(func() { _ = server.Serve(descriptorListener{listener}) })
	return nil
}

// limitRequestSize refuses a request that declares an excessive length before it reads the body, and
// any other request as soon as its body exceeds the limit.
func limitRequestSize(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		limit := int64(maxOtherRequestSize)
		if slices.Contains(transferProcedures, request.URL.Path) {
			limit = maxTransferRequestSize
		}
		if request.ContentLength > limit {
			err := fmt.Errorf("the request has %d bytes, expected at most %d; pass an offer or handoff exactly as an agent returned it", request.ContentLength, limit)
			_ = errorWriter.Write(writer, request, connect.NewError(connect.CodeInvalidArgument, err))
			return
		}
		http.MaxBytesHandler(next, limit).ServeHTTP(writer, request)
	})
}

// removeStaleSocket removes the socket that a killed agent has left at path.
func removeStaleSocket(path string) error {
	if info, err := os.Lstat(path); err != nil || info.Mode().Type() != fs.ModeSocket {
		return nil
	}
	if connection, err := net.Dial("unix", path); err == nil {
		connection.Close()
		return fmt.Errorf("another process serves %s", path)
	}
	return os.Remove(path)
}

// service adapts Agent to HostService.
type service struct{ agent *Agent }

// respond returns response, or err with its Connect code.
func respond[Response any](response *Response, err error) (*Response, error) {
	if err == nil {
		return response, nil
	}
	for refusal, code := range refusalCodes {
		if errors.Is(err, refusal) {
			return nil, connect.NewError(code, err)
		}
	}
	return nil, connect.NewError(connect.CodeUnavailable, err)
}

func parseVMID(text string) (model.VMID, error) {
	id, err := model.ParseVMID(text)
	if err != nil {
		return id, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return id, nil
}

func decodePort(ctx context.Context, vm *ovgatev1.VMIdentity, device *ovgatev1.TAPDevice) (TAPPort, error) {
	port := TAPPort{Name: device.GetName()}
	var macErr, routerErr, fileErr error
	if device.GetMac() != "" {
		port.MAC, macErr = net.ParseMAC(device.Mac)
	}
	if device.GetRouter() != "" {
		port.Router, routerErr = netip.ParseAddr(device.Router)
	}
	if port.Name == "" {
		port.File, fileErr = ctx.Value(connectionContextKey{}).(*receivingConnection).claimFile(vm.GetId())
	}
	if errors.Is(fileErr, errDescriptorDropped) {
		return port, connect.NewError(connect.CodeUnavailable, fileErr)
	}
	if err := errors.Join(macErr, routerErr, fileErr); err != nil {
		return port, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return port, nil
}

func (s service) Attach(ctx context.Context, request *ovgatev1.AttachRequest) (*ovgatev1.AttachResponse, error) {
	vm, err := decodeVM(request.Vm)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	port, err := decodePort(ctx, request.Vm, request.Device)
	if err != nil {
		return nil, err
	}
	epoch, err := s.agent.Attach(ctx, vm, model.Epoch(request.Epoch), port)
	return respond(&ovgatev1.AttachResponse{Epoch: uint64(epoch)}, err)
}

func (s service) Offer(_ context.Context, request *ovgatev1.OfferRequest) (*ovgatev1.OfferResponse, error) {
	id, err := parseVMID(request.VmId)
	if err != nil {
		return nil, err
	}
	offer, epoch, err := s.agent.offerVM(id, model.Epoch(request.ExpectedEpoch))
	return respond(&ovgatev1.OfferResponse{Offer: offer, Epoch: uint64(epoch)}, err)
}

func (s service) Prepare(ctx context.Context, request *ovgatev1.PrepareRequest) (*ovgatev1.PrepareResponse, error) {
	destination, err := s.agent.Prepare(ctx, request.Offer)
	return respond(&ovgatev1.PrepareResponse{Destination: wire.EncodeHost(destination)}, err)
}

func (s service) PrepareDevice(ctx context.Context, request *ovgatev1.PrepareDeviceRequest) (*ovgatev1.PrepareDeviceResponse, error) {
	id, err := parseVMID(request.VmId)
	if err != nil {
		return nil, err
	}
	port, err := decodePort(ctx, &ovgatev1.VMIdentity{Id: id.String()}, nil)
	if err != nil {
		return nil, err
	}
	return respond(&ovgatev1.PrepareDeviceResponse{}, s.agent.PrepareDevice(ctx, id, port))
}

func (s service) Pause(_ context.Context, request *ovgatev1.PauseRequest) (*ovgatev1.PauseResponse, error) {
	id, err := parseVMID(request.VmId)
	if err != nil {
		return nil, err
	}
	handoff, epoch, err := s.agent.pauseVM(id, wire.DecodeHost(request.Destination), model.Epoch(request.ExpectedEpoch))
	return respond(&ovgatev1.PauseResponse{Handoff: handoff, Epoch: uint64(epoch)}, err)
}

func (s service) Resume(ctx context.Context, request *ovgatev1.ResumeRequest) (*ovgatev1.AttachResponse, error) {
	return serveHandoff(ctx, request, s.agent.Resume)
}

func (s service) Abort(ctx context.Context, request *ovgatev1.ResumeRequest) (*ovgatev1.AttachResponse, error) {
	return serveHandoff(ctx, request, s.agent.Abort)
}

func serveHandoff(ctx context.Context, request *ovgatev1.ResumeRequest, apply func(context.Context, []byte, Port) (model.Epoch, error)) (*ovgatev1.AttachResponse, error) {
	handoff := &ovgatev1.Transfer{}
	_ = proto.Unmarshal(request.Handoff, handoff) // apply refuses a malformed handoff.
	port, err := decodePort(ctx, handoff.Vm, request.Device)
	if err != nil {
		return nil, err
	}
	epoch, err := apply(ctx, request.Handoff, port)
	return respond(&ovgatev1.AttachResponse{Epoch: uint64(epoch)}, err)
}

func (s service) Cancel(_ context.Context, request *ovgatev1.CancelRequest) (*ovgatev1.CancelResponse, error) {
	id, err := parseVMID(request.VmId)
	if err != nil {
		return nil, err
	}
	return respond(&ovgatev1.CancelResponse{}, s.agent.cancelMigration(id, model.Epoch(request.ExpectedEpoch)))
}

func (s service) Detach(ctx context.Context, request *ovgatev1.DetachRequest) (*ovgatev1.DetachResponse, error) {
	id, err := parseVMID(request.VmId)
	if err != nil {
		return nil, err
	}
	return respond(&ovgatev1.DetachResponse{}, s.agent.Detach(ctx, id, model.Epoch(request.Epoch)))
}

func (s service) Delete(ctx context.Context, request *ovgatev1.DeleteRequest) (*ovgatev1.DeleteResponse, error) {
	id, err := parseVMID(request.VmId)
	if err != nil {
		return nil, err
	}
	return respond(&ovgatev1.DeleteResponse{}, s.agent.deleteVM(ctx, id, model.Epoch(request.ExpectedEpoch)))
}

func (s service) GetStatus(context.Context, *ovgatev1.GetStatusRequest) (*ovgatev1.HostStatus, error) {
	status := s.agent.buildStatus()
	response := &ovgatev1.HostStatus{Host: wire.EncodeHost(status.Host), RebootSafe: status.RebootSafe, AwaitedGateways: status.AwaitedGateways}
	response.LibvirtProblems = s.agent.domains.ListProblems()
	for _, vm := range status.VMs {
		response.Vms = append(response.Vms, &ovgatev1.HostVMStatus{
			VmId: vm.Location.VM.String(), Role: vm.Role, Epoch: uint64(vm.Location.Epoch), State: ovgatev1.State(vm.Location.State),
			Host: wire.EncodeHost(vm.Location.Host), ConnectionCount: uint32(vm.ConnectionCount), AwaitedGateways: vm.AwaitedGateways, QemuState: vm.QEMUState,
		})
	}
	return response, nil
}

func (s service) Watch(ctx context.Context, _ *ovgatev1.WatchRequest, stream *connect.ServerStream[ovgatev1.WatchResponse]) error {
	if err := stream.Send(&ovgatev1.WatchResponse{}); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}
