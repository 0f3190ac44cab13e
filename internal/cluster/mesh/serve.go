package mesh

import (
	"bytes"
	"net/netip"
	"sync"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/liveness"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

const (
	// queueSize bounds each queue of Serve. It holds one message from every host of the largest fleet.
	queueSize     = 16384
	dropQueueFull = "queue_full"
)

// messageHandler takes an authenticated message that is not part of the liveness protocol.
type messageHandler func(sender *Peer, message *ovgatev1.MeshMessage)

// Serve handles the datagrams of a socket that carries only control messages, until it is closed.
//
// Its reader handles the liveness protocol, and queues all that may need a signature check. So no backlog
// of locations or Hellos delays a heartbeat, and neither of the two delays the other.
func (mesh *Mesh) Serve() {
	introductions, messages := make(chan func(), queueSize), make(chan func(), queueSize)
	var workers sync.WaitGroup
	defer workers.Wait()
	isClosed := make(chan struct{})
	defer close(isClosed)
	for _, queue := range []chan func(){introductions, messages} {
		workers.Go(func() {
			for {
				select {
				case handle := <-queue:
					handle()
				case <-isClosed:
					return
				}
			}
		})
	}
	queueMessage := func(sender *Peer, message *ovgatev1.MeshMessage) {
		mesh.enqueueTask(messages, func() {
			// A verdict or a revocation may have overtaken the message.
			if mesh.GetPeer(sender.Incarnation) == sender {
				mesh.handleMessage(sender, message)
			}
		})
	}
	var header tunnel.Header
	mesh.socket.NewReceiver(receiveBatchSize).Run(func(source netip.AddrPort, datagram []byte) {
		switch payload, err := tunnel.Parse(datagram, &header); {
		case err != nil || !header.Control:
			mesh.reportDrop(errMalformed.Error())
		case isEnvelope(payload) && mesh.GetPeer(getSenderID(payload)) != nil:
			mesh.handleEnvelope(source, liveness.ControlPort, payload, queueMessage)
		default:
			// An unknown sender's message stays behind its Hello.
			retained := bytes.Clone(payload)
			mesh.enqueueTask(introductions, func() { mesh.Handle(source, retained) })
		}
	}, nil)
}

func (mesh *Mesh) enqueueTask(queue chan<- func(), task func()) {
	select {
	case queue <- task:
	default:
		mesh.reportDrop(dropQueueFull)
	}
}

// handleMessage is the messageHandler that does not queue.
func (mesh *Mesh) handleMessage(sender *Peer, message *ovgatev1.MeshMessage) {
	if !mesh.handleDiscovery(sender, message) && mesh.callbacks.Message != nil {
		mesh.callbacks.Message(sender, message)
	}
}
