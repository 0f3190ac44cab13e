package host

import (
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// handleFailoverQuery reports whether message is valid.
func (agent *Agent) handleFailoverQuery(gateway *mesh.Peer, message *ovgatev1.FailoverQuery) bool {
	id, err := model.DecodeVMID(message.GetVmId())
	if err != nil || !gateway.Registration.AdoptsSessions {
		return false
	}
	var (
		result model.FailoverResult
		data   []byte
	)
	if query, commit := wire.DecodeFailoverQuery(message); commit != nil {
		agent.updateTable(func(now time.Time) { agent.table.Subscribe(now, id, gateway.Incarnation) })
		result = agent.plane.CommitFailover(gateway.Incarnation, id, model.Epoch(message.Epoch), query, *commit)
	} else {
		result, data = agent.plane.QueryFailover(id, model.Epoch(message.Epoch), query, int(min(message.AnswerCount, wire.MaxFailoverAnswerCount))*wire.MaxFailoverDataSize)
	}
	for offset, isLast := 0, false; !isLast; offset += wire.MaxFailoverDataSize {
		end := min(offset+wire.MaxFailoverDataSize, len(data))
		isLast = end == len(data)
		answer := wire.EncodeFailoverResult(result)
		answer.Id, answer.Offset, answer.Data, answer.IsLast = message.Id, uint32(offset), data[offset:end], isLast
		agent.mesh.Send(gateway, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_FailoverAnswer{FailoverAnswer: answer}})
	}
	return true
}
