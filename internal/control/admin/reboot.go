package admin

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	rebootQueryTimeout  = 2 * time.Second
	rebootQueryInterval = 100 * time.Millisecond
)

// RebootQueries matches the replies of host agents to the queries in progress. The zero value is ready for use.
type RebootQueries struct {
	mutex sync.Mutex
	// Each channel has capacity one and is never closed.
	pending map[rebootQueryKey]chan *ovgatev1.RebootReply
}

type rebootQueryKey struct {
	host string
	id   uint64
}

// HandleMessage is the mesh's Message callback.
func (queries *RebootQueries) HandleMessage(sender *mesh.Peer, message *ovgatev1.MeshMessage) {
	if reply := message.GetRebootReply(); reply != nil && sender.Role == ovgatev1.Role_ROLE_HOST {
		queries.mutex.Lock()
		defer queries.mutex.Unlock()
		select {
		case queries.pending[rebootQueryKey{sender.Name, reply.Id}] <- reply:
		default:
		}
	}
}

// queryHost returns the reply of the named host's agent, or nil if it does not answer.
func (queries *RebootQueries) queryHost(ctx context.Context, peers *mesh.Mesh, name string) *ovgatev1.RebootReply {
	key, replies := rebootQueryKey{name, rand.Uint64()}, make(chan *ovgatev1.RebootReply, 1)
	queries.mutex.Lock()
	if queries.pending == nil {
		queries.pending = map[rebootQueryKey]chan *ovgatev1.RebootReply{}
	}
	queries.pending[key] = replies
	queries.mutex.Unlock()
	defer func() {
		queries.mutex.Lock()
		defer queries.mutex.Unlock()
		delete(queries.pending, key)
	}()
	ctx, cancel := context.WithTimeout(ctx, rebootQueryTimeout)
	defer cancel()
	for {
		peers.Send(peers.GetHost(name), &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_RebootQuery{RebootQuery: &ovgatev1.RebootQuery{Id: key.id}}})
		select {
		case reply := <-replies:
			return reply
		case <-ctx.Done():
			return nil
		case <-time.After(rebootQueryInterval):
		}
	}
}

// CheckHostReboot implements AdminService. Each source covers a gap of the others: the agent knows
// the VMs that are arriving or unreported, the directory those that a restarted agent has not been
// given again, and the gateways the routes whose forwarding entries it has forgotten.
func (server *Server) CheckHostReboot(ctx context.Context, request *ovgatev1.CheckHostRebootRequest) (*ovgatev1.CheckHostRebootResponse, error) {
	var isRegistered bool
	server.Mirror.Read(func(state *directory.State) { isRegistered = state.Hosts[request.Name] != nil })
	if !isRegistered {
		return nil, directory.NewError(connect.CodeNotFound, "host %.80q does not exist", request.Name)
	}
	reply := server.RebootQueries.queryHost(ctx, server.Mesh, request.Name)
	response := &ovgatev1.CheckHostRebootResponse{AgentAnswered: reply != nil, DomainsUnknown: reply.GetDomainsUnknown()}
	agentVMCount := reply.GetVmCount()
	if response.DomainsUnknown && agentVMCount > 0 {
		agentVMCount--
	}
	var mutex sync.Mutex
	silent := server.callGateways(ctx, selectGateways(""), func(ctx context.Context, registration *ovgatev1.Registration, client ovgatev1connect.GatewayServiceClient) error {
		routes, err := client.CountHostRoutes(ctx, &ovgatev1.CountHostRoutesRequest{Host: request.Name})
		if routes.GetVmCount() > 0 {
			mutex.Lock()
			defer mutex.Unlock()
			response.AwaitedGateways = append(response.AwaitedGateways, registration.Name)
		}
		return err
	})
	response.AwaitedGateways = append(response.AwaitedGateways, silent...)
	unheardCount := len(silent)
	if reply == nil {
		unheardCount++
	}
	setUnheardCount(ctx, unheardCount)
	server.Mirror.Read(func(state *directory.State) {
		for _, vm := range state.VMs {
			if vm.Location.Host == request.Name || (vm.Location.State == ovgatev1.State_STATE_PAUSED && vm.Location.Source == request.Name) {
				response.VmCount++
			}
		}
		for _, incarnation := range reply.GetAwaitedGateways() {
			if record := state.Gateways[model.IncarnationID(incarnation)]; record != nil && record.Verdict == nil {
				response.AwaitedGateways = append(response.AwaitedGateways, record.Registration.Name)
			}
		}
	})
	slices.Sort(response.AwaitedGateways)
	response.AwaitedGateways, response.VmCount = slices.Compact(response.AwaitedGateways), max(response.VmCount, agentVMCount)
	response.RebootSafe = response.AgentAnswered && !response.DomainsUnknown && response.VmCount == 0 && len(response.AwaitedGateways) == 0
	return response, nil
}
