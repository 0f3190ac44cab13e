package libvirt

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"
	"github.com/digitalocean/go-libvirt/socket/dialers"
)

// subscriptionTimeout is the time for which an exiting agent waits for the reply to a subscription.
const subscriptionTimeout = 2 * time.Second

var subscribedEventIDs = []golibvirt.DomainEventID{
	golibvirt.DomainEventIDLifecycle,
	golibvirt.DomainEventIDDeviceAdded,
	golibvirt.DomainEventIDDeviceRemoved,
	golibvirt.DomainEventIDMetadataChange,
	golibvirt.DomainEventIDMigrationIteration,
}

// connection holds the sockets to the daemon: one for events and two for calls.
//
// If a client with subscriptions disconnects during a call, libvirtd 9.0 may free them on two threads
// and crash. An agent can be killed at any time, so the socket for events carries no call after its
// subscriptions, not even one that ends them. See journal/libvirt.md.
type connection struct {
	// client is for calls, and must not subscribe to events.
	client *golibvirt.Libvirt
	// jobClient is for the calls that wait for a domain's job or monitor, so that they hold up no other call.
	jobClient *golibvirt.Libvirt
	// ended receives a value from each subscription that has ended. It is never closed.
	ended chan struct{}

	sockets             []net.Conn
	cancelSubscriptions context.CancelFunc
	readers             sync.WaitGroup
}

// openConnection calls handleEvent, on several goroutines, until close. ctx bounds only this call.
func openConnection(ctx context.Context, socketPath string, handleEvent func(event any)) (*connection, error) {
	subscriptionCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	c := &connection{ended: make(chan struct{}, len(subscribedEventIDs)), cancelSubscriptions: cancel}
	_, err := c.openClient(ctx, socketPath, func(client *golibvirt.Libvirt) error {
		defer holdSocket(c.sockets[0])()
		return c.subscribeToEvents(subscriptionCtx, client, handleEvent)
	})
	for _, client := range []**golibvirt.Libvirt{&c.client, &c.jobClient} {
		if err == nil {
			*client, err = c.openClient(ctx, socketPath, func(*golibvirt.Libvirt) error { return nil })
		}
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

// openClient adds a socket, and calls initialize with its client.
func (c *connection) openClient(ctx context.Context, socketPath string, initialize func(*golibvirt.Libvirt) error) (*golibvirt.Libvirt, error) {
	socket, err := (&net.Dialer{}).DialContext(ctx, "unix", socketPath)
	if err != nil {
		return nil, err
	}
	c.sockets = append(c.sockets, socket)
	stop := context.AfterFunc(ctx, func() {
		time.AfterFunc(subscriptionTimeout, func() { socket.Close() })
	})
	defer stop()
	client := golibvirt.NewWithDialer(dialers.NewAlreadyConnected(socket))
	if err := client.ConnectToURI(golibvirt.QEMUSystem); err != nil {
		return nil, fmt.Errorf("open %s: %w", golibvirt.QEMUSystem, err)
	}
	return client, initialize(client)
}

func (c *connection) subscribeToEvents(ctx context.Context, client *golibvirt.Libvirt, handleEvent func(event any)) error {
	for _, eventID := range subscribedEventIDs {
		events, err := client.SubscribeEvents(ctx, eventID, nil)
		if err != nil {
			return fmt.Errorf("subscribe to event %d: %w", eventID, err)
		}
		c.readers.Go(func() {
			for event := range events {
				handleEvent(event)
			}
			c.ended <- struct{}{}
		})
	}
	return nil
}

// waitForEnd returns when the daemon has closed any socket, or ctx ends.
func (c *connection) waitForEnd(ctx context.Context) {
	select {
	case <-c.ended:
	case <-c.client.Disconnected():
	case <-c.jobClient.Disconnected():
	case <-ctx.Done():
	}
}

// close ends the calls in progress, and waits for the last call of handleEvent.
func (c *connection) close() {
	for _, socket := range c.sockets {
		socket.Close()
	}
	// On an open socket, this would make one call for each subscription.
	c.cancelSubscriptions()
	c.readers.Wait()
}
