package gateway

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/loop"
)

// restrictToPage limits filter to the lowest session IDs above the request's page token, so that the loops describe only those.
// Only a description shows a stall, so a request for stalled sessions gets all that follow its token.
func (inc *incarnation) restrictToPage(request *ovgatev1.ListSessionsRequest, filter func(*loop.Request) bool) (_ func(*loop.Request) bool, nextToken string, err error) {
	after, last := uint64(0), uint64(math.MaxUint64)
	if request.PageToken != "" {
		if after, err = strconv.ParseUint(request.PageToken, 16, 64); err != nil {
			return nil, "", connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("page_token is %.80q, expected a session ID", request.PageToken))
		}
	}
	isOnPage := func(session *loop.Request) bool {
		return (request.PageToken == "" || session.ID > after) && session.ID <= last && filter(session)
	}
	if request.PageSize == 0 || request.Stalled {
		return isOnPage, "", nil
	}
	var ids []uint64
	for _, eventLoop := range inc.loops {
		eventLoop.ListSessions(func(session *loop.Request) bool {
			if isOnPage(session) {
				ids = append(ids, session.ID)
			}
			return false
		})
	}
	if len(ids) > int(request.PageSize) {
		slices.Sort(ids)
		last = ids[request.PageSize-1]
		nextToken = fmt.Sprintf("%016x", last)
	}
	return isOnPage, nextToken, nil
}
