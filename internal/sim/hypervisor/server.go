package hypervisor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"time"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/monotime"
)

// The names of the RPC services include the protocol version.
const (
	controlServiceName   = "Control1"
	migrationServiceName = "Migration1"
	acceptRetryInterval  = 100 * time.Millisecond
)

func (h *Hypervisor) acceptConnections() {
	for {
		connection, err := h.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			h.config.Logger.Warn("hypervisor failed to accept a connection", "error", err)
			time.Sleep(acceptRetryInterval)
		default:
			h.workers.Go(func() { h.serveConnection(connection) })
		}
	}
}

// serveConnection serves a Client, or the source of one migration.
func (h *Hypervisor) serveConnection(connection net.Conn) {
	defer connection.Close()
	defer context.AfterFunc(h.ctx, func() { connection.Close() })()
	server, incoming := rpc.NewServer(), &incomingMigration{hypervisor: h}
	if err := errors.Join(server.RegisterName(controlServiceName, controlService{h}), server.RegisterName(migrationServiceName, incoming)); err != nil {
		h.config.Logger.Error("hypervisor failed to register its services", "error", err)
		return
	}
	// ServeConn returns once the connection has ended and all its calls have returned.
	server.ServeConn(connection)
	h.logFailure("cancel an abandoned migration", incoming.spec, incoming.Cancel(struct{}{}, nil))
}

// controlService implements the methods of Client.
type controlService struct{ hypervisor *Hypervisor }

func (service controlService) Create(specs []Spec, _ *struct{}) error {
	for _, spec := range specs {
		if err := service.hypervisor.createVM(spec); err != nil {
			return fmt.Errorf("create VM %s: %w", spec.Name, err)
		}
	}
	return nil
}

func (service controlService) Delete(id model.VMID, status *VMStatus) (err error) {
	*status, err = service.hypervisor.deleteVM(id)
	return err
}

func (service controlService) List(_ struct{}, statuses *[]VMStatus) error {
	for _, m := range service.hypervisor.listMachines() {
		*statuses = append(*statuses, m.getStatus())
	}
	return nil
}

func (service controlService) Migrate(request MigrateRequest, result *MigrateResult) (err error) {
	*result, err = service.hypervisor.migrateVM(request)
	return err
}

func (controlService) GetTime(_ struct{}, now *int64) error {
	*now = monotime.Now()
	return nil
}
