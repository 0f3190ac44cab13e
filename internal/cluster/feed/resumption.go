package feed

import (
	"context"
	"fmt"
	"maps"
	"math"
	"sync"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
)

// A subscriber starts each stream with the positions of the store on which it relies. If the store
// contains them, it has lost nothing since: a gateway gets only the newer locations, and a host repeats
// no report. See journal/control-restart.md.

// positionHeader carries the position of the store after a call, in positionFormat.
const (
	positionHeader = "Ovgate-Position"
	positionFormat = "%x-%x"
)

// reportProcedures are the calls that a host repeats after a rollback.
var reportProcedures = []string{
	ovgatev1connect.NodeServiceReportLocationsProcedure, ovgatev1connect.NodeServiceReportDomainProcedure, ovgatev1connect.NodeServiceReportStopProcedure,
}

// AdvanceRevision notes that the Hub has every change up to revision.
func (hub *Hub) AdvanceRevision(revision int64) {
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	hub.revision = max(hub.revision, revision)
}

// getPositionLocked returns nil from a listing until the next PublishHistoryMark.
func (hub *Hub) getPositionLocked() *ovgatev1.StorePosition {
	if hub.historyMark.Load() == nil {
		return nil
	}
	return &ovgatev1.StorePosition{TermId: hub.termID, Revision: hub.revision}
}

// AddPositionHeader is a connect.UnaryInterceptorFunc for NodeService.
func (hub *Hub) AddPositionHeader(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err != nil {
			return nil, err
		}
		hub.mutex.Lock()
		defer hub.mutex.Unlock()
		if position := hub.getPositionLocked(); position != nil {
			response.Header().Set(positionHeader, fmt.Sprintf(positionFormat, position.TermId, position.Revision))
		}
		return response, nil
	}
}

// parsePosition returns a position that no store contains if text is not valid, as from a control node of 19bcf43.
func parsePosition(text string) *ovgatev1.StorePosition {
	position := &ovgatev1.StorePosition{}
	if _, err := fmt.Sscanf(text, positionFormat, &position.TermId, &position.Revision); err != nil {
		return &ovgatev1.StorePosition{Revision: math.MaxInt64}
	}
	return position
}

// answerPositions holds the positions of the answers that the feed's position does not cover. The zero value is ready for concurrent use.
type answerPositions struct {
	mutex sync.Mutex
	// revisions has the highest one by term ID.
	revisions map[uint64]int64
}

func (answers *answerPositions) addPosition(position *ovgatev1.StorePosition) {
	answers.mutex.Lock()
	defer answers.mutex.Unlock()
	if answers.revisions == nil {
		answers.revisions = map[uint64]int64{}
	}
	answers.revisions[position.TermId] = max(answers.revisions[position.TermId], position.Revision)
}

func (answers *answerPositions) listPositions() (positions []*ovgatev1.StorePosition) {
	answers.mutex.Lock()
	defer answers.mutex.Unlock()
	for termID, revision := range answers.revisions {
		positions = append(positions, &ovgatev1.StorePosition{TermId: termID, Revision: revision})
	}
	return positions
}

// removeUpTo forgets the answers up to revision.
func (answers *answerPositions) removeUpTo(revision int64) {
	answers.mutex.Lock()
	defer answers.mutex.Unlock()
	maps.DeleteFunc(answers.revisions, func(_ uint64, answered int64) bool { return answered <= revision })
}

func (subscription *Subscription) buildResumption() *ovgatev1.FeedResumption {
	resumption := &ovgatev1.FeedResumption{Positions: subscription.client.answers.listPositions(), LocationRevision: subscription.position.GetRevision()}
	if subscription.position != nil {
		resumption.Positions = append(resumption.Positions, subscription.position)
	}
	if subscription.timing == gatewayTiming {
		resumption.AccessHashes = subscription.access.computeHashes()
	}
	return resumption
}

// applyPosition follows the records of response, once the snapshot is complete.
func (receiver *streamReceiver) applyPosition(response *ovgatev1.FeedResponse) {
	if response.SnapshotComplete && !response.IsResumed {
		// Every report is repeated after this, and gets a new answer.
		receiver.client.answers.removeUpTo(math.MaxInt64)
		receiver.position = nil
		if receiver.handler.ReportsLost != nil {
			receiver.handler.ReportsLost()
		}
	}
	if response.Position != nil && len(receiver.gaps.gaps) == 0 {
		receiver.position = response.Position
		receiver.client.answers.removeUpTo(response.Position.Revision)
	}
}
