package control

import (
	"net/http"

	"connectrpc.com/connect"

	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// refuseOnSlowDisk sends the callers of next to another control node while this one's disk is far slower than a majority's.
// Coverage reports need no disk, and GetIdentity tells a client the other nodes.
func (n *node) refuseOnSlowDisk(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isExempt := request.URL.Path == ovgatev1connect.NodeServiceReportGatewayProcedure || request.URL.Path == ovgatev1connect.AdminServiceGetIdentityProcedure
		if source := n.openStore.Load(); source != nil && !isExempt {
			if err := source.CheckDisk(); err != nil {
				writer.Header().Set(wire.RefusalHeader, "1")
				_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeUnavailable, err)) // It fails only if the peer is gone.
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}
