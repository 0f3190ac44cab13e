// Package feed connects gateways and hosts to the control nodes.
//
// A Hub on each control node streams the directory as numbered records to every Subscription.
// Client makes the unary calls with failover, and Reporter sends a gateway's coverage reports.
package feed

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// callTimeout bounds one unary call to one control node.
	callTimeout = 3 * time.Second
	// lastWriteTimeout bounds the wait for a gateway's files at its exit. Other nodes have their content too.
	lastWriteTimeout = 5 * time.Second
)

// ClientConfig describes how a node reaches the control nodes.
type ClientConfig struct {
	// Controls lists the cluster endpoint of every control node. It must not be empty.
	Controls []string
	// TLS is the node's mutual TLS configuration for connections to control nodes.
	TLS         *tls.Config
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// Credentials, unless nil, keep the signed revocations that a Subscription receives.
	Credentials *pki.Credentials
	// PortUsePath, unless empty, is a gateway's PortUseFile.
	PortUsePath string
	// HistoryPath, unless empty, is a gateway's HistoryFile.
	HistoryPath string
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Client calls NodeService. Each call tries every control node at most once, starting with the
// last one that answered. It is safe for concurrent use.
type Client struct {
	config         ClientConfig
	connections    []*connection
	preferredIndex atomic.Int64
	// historyMark is the value of historyHeader, or nil before the first mark.
	historyMark    atomic.Pointer[string]
	historyChanged wait.Signal
	// portFile is nil without ClientConfig.PortUsePath.
	portFile *portFile
	// The writers of the files outlast each Subscription, so that a disk that hangs holds up no other incarnation.
	stopWriters context.CancelFunc
	writersDone chan struct{}
	answers     answerPositions
}

type nodeCall func(context.Context, ovgatev1connect.NodeServiceClient) error

// NewClient returns a Client that connects on demand.
func NewClient(config ClientConfig) *Client {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	client := &Client{config: config, historyChanged: wait.NewSignal()}
	client.connections = newConnections(client)
	client.startWriters()
	client.preferredIndex.Store(rand.Int64N(int64(len(config.Controls))))
	return client
}

func (client *Client) startWriters() {
	ctx, stop := context.WithCancel(context.Background())
	client.stopWriters, client.writersDone = stop, make(chan struct{})
	var writers sync.WaitGroup
	if client.config.HistoryPath != "" {
		client.loadHistoryMark()
		loaded := client.historyMark.Load()
		writers.Go(func() { client.saveHistoryMarks(ctx, loaded) })
	}
	if path := client.config.PortUsePath; path != "" {
		client.portFile = &portFile{path: path, logger: client.config.Logger, changed: wait.NewSignal()}
		client.portFile.loadUses()
		writers.Go(func() { client.portFile.runWriter(ctx) })
	}
	go func() {
		writers.Wait()
		close(client.writersDone)
	}()
}

// Close closes the connections, and waits up to lastWriteTimeout for the files. Every call must have returned.
func (client *Client) Close() {
	closeSockets(client.connections)
	client.stopWriters()
	select {
	case <-client.writersDone:
	case <-time.After(lastWriteTimeout):
		client.config.Logger.Warn("exiting without the last history mark and uses of public ports, because the disk does not answer", "timeout", lastWriteTimeout)
	}
}

func (client *Client) callWithFailover(ctx context.Context, operation string, call nodeCall) (err error) {
	firstIndex := int(client.preferredIndex.Load())
	for offset := range client.connections {
		index := (firstIndex + offset) % len(client.connections)
		conn := client.connections[index]
		if err = conn.callWithTimeout(ctx, callTimeout, call); err == nil {
			return nil
		}
		err = fmt.Errorf("%s at control node %s: %w", operation, conn.endpoint, err)
		switch connect.CodeOf(err) {
		case connect.CodeInvalidArgument, connect.CodePermissionDenied, connect.CodeFailedPrecondition, connect.CodeResourceExhausted:
			return err
		}
		client.preferredIndex.Store(int64((index + 1) % len(client.connections)))
		if ctx.Err() != nil {
			break
		}
	}
	return err
}

// RegisterGateway leases an ingress address and returns the signed registration. The error's code
// is ResourceExhausted if no address is free, and FailedPrecondition if the incarnation is dead.
func (client *Client) RegisterGateway(ctx context.Context, registration *ovgatev1.Registration) (signed *ovgatev1.Signed, err error) {
	err = client.callWithFailover(ctx, "register gateway", func(ctx context.Context, node ovgatev1connect.NodeServiceClient) error {
		response, err := node.RegisterGateway(ctx, &ovgatev1.RegisterGatewayRequest{Registration: registration})
		signed = response.GetRegistration()
		return err
	})
	return signed, err
}

// RegisterHost stores a host's self-signed registration.
func (client *Client) RegisterHost(ctx context.Context, registration *ovgatev1.Signed) error {
	return client.ConfirmReports(ctx, registration, 0)
}

// ConfirmReports is RegisterHost, and states that the directory has answered the reports of all the
// host's VMs since the snapshot that preceded Handler.ReportsSince with reportedUnixUs.
func (client *Client) ConfirmReports(ctx context.Context, registration *ovgatev1.Signed, reportedUnixUs int64) error {
	return client.callWithFailover(ctx, "register host", func(ctx context.Context, node ovgatev1connect.NodeServiceClient) error {
		_, err := node.RegisterHost(ctx, &ovgatev1.RegisterHostRequest{Registration: registration, ReportedUnixUs: reportedUnixUs})
		return err
	})
}

// ReportVerdict stores a signed verdict.
func (client *Client) ReportVerdict(ctx context.Context, verdict *ovgatev1.Signed) error {
	return client.callWithFailover(ctx, "report verdict", func(ctx context.Context, node ovgatev1connect.NodeServiceClient) error {
		_, err := node.ReportVerdict(ctx, &ovgatev1.ReportVerdictRequest{Verdict: verdict})
		return err
	})
}

// ReportAnswer is what the directory says about one claim. It is zero if the directory has only stored the claim.
type ReportAnswer struct {
	// Location is the directory's, if it has not accepted the claim.
	Location model.Location
	// NeedsRepeat is set for a VM that is not registered, and for a claim that a later grant may justify.
	NeedsRepeat bool
	Grants      []model.Grant
}

// ReportLocations sends claims, each about another VM, and returns the answers by VM.
func (client *Client) ReportLocations(ctx context.Context, claims []model.Claim) (answers map[model.VMID]ReportAnswer, err error) {
	request := &ovgatev1.ReportLocationsRequest{}
	for _, claim := range claims {
		request.Locations = append(request.Locations, wire.EncodeClaim(claim))
	}
	err = client.callWithFailover(ctx, "report locations", func(ctx context.Context, node ovgatev1connect.NodeServiceClient) error {
		response, err := node.ReportLocations(ctx, request)
		if err == nil {
			answers, err = decodeReportAnswers(response)
		}
		return err
	})
	return answers, err
}

func decodeReportAnswers(response *ovgatev1.ReportLocationsResponse) (map[model.VMID]ReportAnswer, error) {
	locations, locationErr := DecodeEach(response.Newer, wire.DecodeLocation)
	repeatedIDs, idErr := DecodeEach(response.UnknownVmIds, model.DecodeVMID)
	grants, grantErr := DecodeEach(response.Grants, wire.DecodeGrant)
	answers := map[model.VMID]ReportAnswer{}
	for _, location := range locations {
		answers[location.VM] = ReportAnswer{Location: location}
	}
	for _, id := range repeatedIDs {
		answers[id] = ReportAnswer{Location: answers[id].Location, NeedsRepeat: true}
	}
	for _, grant := range grants {
		answer := answers[grant.VM]
		answer.Grants = append(answer.Grants, grant)
		answers[grant.VM] = answer
	}
	return answers, errors.Join(locationErr, idErr, grantErr)
}

// LookupLocations returns the directory's locations. It omits an unknown VM, and one that no host
// has reported.
func (client *Client) LookupLocations(ctx context.Context, ids []model.VMID) (locations []model.Location, err error) {
	request := &ovgatev1.LookupLocationsRequest{}
	for _, id := range ids {
		request.VmIds = append(request.VmIds, id[:])
	}
	err = client.callWithFailover(ctx, "look up locations", func(ctx context.Context, node ovgatev1connect.NodeServiceClient) error {
		response, err := node.LookupLocations(ctx, request)
		if err != nil {
			return err
		}
		locations, err = DecodeEach(response.Locations, wire.DecodeLocation)
		return err
	})
	return locations, err
}

// DecodeEach applies decode to every element of a repeated field, and stops at the first error.
func DecodeEach[Message, Value any](messages []Message, decode func(Message) (Value, error)) ([]Value, error) {
	values := make([]Value, len(messages))
	for index, message := range messages {
		var err error
		if values[index], err = decode(message); err != nil {
			return nil, err
		}
	}
	return values, nil
}
