package hypervisor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

const dialTimeout = 5 * time.Second

// Client controls one Hypervisor. It is safe for concurrent use. It connects on first use, and
// again after the connection has failed. An operation continues if its caller's context ends.
type Client struct {
	address string

	mutex      sync.Mutex
	connection *rpcConnection
	closed     bool
}

// NewClient returns a Client of the Hypervisor at address.
func NewClient(address string) *Client { return &Client{address: address} }

// Create creates VMs in order, and returns when they run. It stops at the first failure.
func (c *Client) Create(ctx context.Context, specs []Spec) error {
	_, err := callControl[struct{}](ctx, c, "Create", specs)
	return err
}

// Delete destroys a VM and returns its final status. It waits for a migration in progress, and
// returns ErrNotFound if that has moved the VM away.
func (c *Client) Delete(ctx context.Context, id model.VMID) (VMStatus, error) {
	return callControl[VMStatus](ctx, c, "Delete", id)
}

// List returns the VMs that the host owns, in no particular order. Both hosts list a VM from the
// commit of its migration until its resume.
func (c *Client) List(ctx context.Context) ([]VMStatus, error) {
	return callControl[[]VMStatus](ctx, c, "List", struct{}{})
}

// Migrate migrates a VM of this host, and returns when it runs again. A failure that leaves the VM
// running here is reported in MigrateResult.Failure, and is not an error.
func (c *Client) Migrate(ctx context.Context, request MigrateRequest) (MigrateResult, error) {
	return callControl[MigrateResult](ctx, c, "Migrate", request)
}

// GetTime returns the host's CLOCK_MONOTONIC in nanoseconds.
func (c *Client) GetTime(ctx context.Context) (int64, error) {
	return callControl[int64](ctx, c, "GetTime", struct{}{})
}

// Close ends the connection and the calls that wait on it.
func (c *Client) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closed = true
	if c.connection == nil {
		return nil
	}
	connection := c.connection
	c.connection = nil
	return connection.client.Close()
}

func (c *Client) getConnection(ctx context.Context) (*rpcConnection, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return nil, net.ErrClosed
	}
	if c.connection != nil && !c.connection.failed.Load() {
		return c.connection, nil
	}
	if c.connection != nil {
		c.connection.client.Close()
	}
	var err error
	c.connection, err = dialRPC(ctx, c.address)
	return c.connection, err
}

func callControl[Reply, Request any](ctx context.Context, c *Client, method string, request Request) (reply Reply, err error) {
	connection, err := c.getConnection(ctx)
	if err == nil {
		reply, err = callRPC[Reply](ctx, connection, controlServiceName+"."+method, request)
	}
	if err != nil {
		return reply, fmt.Errorf("hypervisor %s: %w", c.address, restoreSentinel(err))
	}
	return reply, nil
}

// restoreSentinel makes errors.Is work on an error that net/rpc has transmitted as text.
func restoreSentinel(err error) error {
	if text, ok := errors.AsType[rpc.ServerError](err); ok {
		for _, sentinel := range []error{ErrNotFound, ErrBusy, ErrLost} {
			if detail, found := strings.CutPrefix(string(text), sentinel.Error()); found {
				return fmt.Errorf("%w%s", sentinel, detail)
			}
		}
	}
	return err
}

// rpcConnection is a net/rpc client and its socket, on which it records a read failure.
type rpcConnection struct {
	net.Conn
	client *rpc.Client
	failed atomic.Bool
}

func dialRPC(ctx context.Context, address string) (*rpcConnection, error) {
	socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	connection := &rpcConnection{Conn: socket}
	connection.client = rpc.NewClient(connection)
	return connection, nil
}

func (connection *rpcConnection) Read(buffer []byte) (int, error) {
	count, err := connection.Conn.Read(buffer)
	if err != nil {
		connection.failed.Store(true)
	}
	return count, err
}

// callRPC returns when the reply arrives or ctx ends. Its goroutine ends with the connection at the latest.
func callRPC[Reply, Request any](ctx context.Context, connection *rpcConnection, method string, request Request) (Reply, error) {
	var reply, zero Reply
	done := make(chan error, 1)
	go func() { done <- connection.client.Call(method, request, &reply) }()
	select {
	case err := <-done:
		return reply, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}
