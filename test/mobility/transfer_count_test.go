package mobility

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/test/harness"
)

func querySessions(t *testing.T, endpoint string, query frame.SessionQuery) *ovgatev1.SessionAnswer {
	socket, err := net.Dial("tcp", endpoint)
	requireSuccess(t, err)
	defer socket.Close()
	_, err = socket.Write(query.Encode())
	requireSuccess(t, errors.Join(err, socket.SetDeadline(time.Now().Add(harness.IOTimeout))))
	answer, err := frame.ReadSessionAnswer(socket)
	requireSuccess(t, err)
	return answer
}

func TestSessionThatStayedNeedsNoSearchAfterACrash(t *testing.T) {
	t.Parallel()
	cluster := startFleet(t, 2)
	cluster.RunOvgate("gateway", "drain", "gateway-1")
	config, err := client.LoadConfig(cluster.ConfigFile)
	requireSuccess(t, err)
	offers, err := cluster.NewControlClient("control-0", config.Token).RequestOffers(t.Context(), "web")
	requireSuccess(t, err)
	// A session without an attach key cannot move.
	staying := dialRaw(t, config, offers[0].Endpoint)
	staying.exchangeMessage(frame.TypeOpen, &ovgatev1.Open{Ticket: offers[0].Ticket})
	moving := cluster.OpenEchoSession("web", "gateway-0")
	cluster.RunOvgate("gateway", "undrain", "gateway-1")
	cluster.RunOvgate("gateway", "drain", "gateway-0", "--transfer")
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if gateway := moving.Info().Gateway; gateway != "gateway-1" {
			return fmt.Errorf("the session is on %s, expected gateway-1", gateway)
		}
		return nil
	})
	cluster.RunOvgate("gateway", "undrain", "gateway-0")

	requireSuccess(t, staying.SetDeadline(time.Now().Add(exitTimeout)))
	var witnesses ovgatev1.Witnesses
	for witnesses.TransferCount == 0 {
		received, err := frame.ReadControl(staying, frame.TypeWitnesses, frame.TypeHeartbeat, frame.TypeSuspected)
		if requireSuccess(t, err); received.Type == frame.TypeWitnesses {
			requireSuccess(t, proto.Unmarshal(received.Payload, &witnesses))
		}
	}
	cluster.RunSim("node", "kill", "gateway-0")
	harness.WaitUntil(t, exitTimeout, func() error {
		if listing := cluster.RunOvgate("gateway", "list"); !strings.Contains(listing, " dead ") {
			return fmt.Errorf("the gateways are %s, expected a verdict on gateway-0", listing)
		}
		return nil
	})
	for limit, expected := range map[uint64]bool{witnesses.TransferCount: false, witnesses.TransferCount + 1: true} {
		query := frame.SessionQuery{Holder: model.IncarnationID(offers[0].Incarnation), TransferLimit: limit}
		if answer := querySessions(t, moving.Info().GatewayEndpoint, query); answer.IsBelowTransferLimit != expected {
			t.Errorf("the answer for the limit %d is %v, expected is_below_transfer_limit=%t", limit, answer, expected)
		} else if !expected && answer.TransferCount != witnesses.TransferCount {
			t.Errorf("the answer %v has another transfer_count than %d", answer, witnesses.TransferCount)
		}
	}
}
