package control

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// gatewayMarkWait is how long after its start a control node waits for a silent gateway. It covers a dial that times out, and the next.
	gatewayMarkWait = 1500 * time.Millisecond
	// heldCheckInterval separates the attempts to release a listing.
	heldCheckInterval = 10 * time.Millisecond
)

// historyMarks holds the marks with which this node compares its store. Each one is a signed HistoryMark, or nil.
type historyMarks struct {
	// changed is notified after each listing.
	changed wait.Signal

	mutex sync.Mutex
	// byGateway has the mark of each gateway node's last call.
	byGateway map[string]*ovgatev1.Signed
	// own is the last mark that this node has published.
	own *ovgatev1.Signed
}

// checkCallerHistory compares the store with the mark that a node presents, before the store answers that node.
func (n *node) checkCallerHistory(request *http.Request, peer pki.Identity) error {
	mark := feed.DecodeHistoryHeader(request.Header)
	if peer.Role == ovgatev1.Role_ROLE_GATEWAY {
		n.marks.mutex.Lock()
		n.marks.byGateway[peer.Name] = mark
		n.marks.mutex.Unlock()
	}
	if request.URL.Path == ovgatev1connect.NodeServiceReportGatewayProcedure {
		return nil // Coverage must not wait for the store. runHistoryChecks compares this mark.
	}
	if _, err := n.mirror.CheckQuorum(); err != nil {
		return err // Thousands of hosts retry while the store opens, so this precedes every signature check.
	}
	return n.compareMarks(request.Context(), mark)
}

// compareMarks fences the store if it lacks the write of any of marks that a control node has signed.
// It does no I/O and verifies no signature if the mirror has them all.
func (n *node) compareMarks(ctx context.Context, marks ...*ovgatev1.Signed) error {
	for _, signed := range marks {
		mark, isLacking := &ovgatev1.HistoryMark{}, false
		if signed == nil || proto.Unmarshal(signed.Payload, mark) != nil {
			continue
		}
		if n.mirror.Read(func(state *directory.State) { isLacking = state.LacksWrite(mark) }); !isLacking {
			continue
		}
		signer, err := n.credentials.Verify(signed, mark, ovgatev1.Role_ROLE_CONTROL)
		if err != nil {
			n.logger.Debug("history mark ignored", "error", err)
			continue
		}
		// The mirror may only lag. A mutation sees every write that was committed before its call.
		if err := n.mirror.Catalog.WriteDespiteHold(ctx, func(transaction *directory.Transaction) error {
			isLacking = transaction.FenceRollback(mark, time.Now())
			return nil
		}); err != nil {
			return err
		}
		if isLacking {
			n.logger.Error("the store has rolled back, and admits nothing new until 'ovgate confirm-restore'",
				"lost_revision", mark.Revision, "term_started", time.UnixMicro(mark.TermStartedUnixUs).UTC(), "signer", signer.Name)
		}
	}
	return nil
}

// runHistoryChecks compares the store with the marks of this node and of the gateways, and releases each listing, until ctx ends.
func (n *node) runHistoryChecks(ctx context.Context) {
	waitEnd := time.Now().Add(gatewayMarkWait)
	var listingWithTerm uint64
	for ctx.Err() == nil {
		listing := n.mirror.GetHeldListing()
		if listing != 0 && listing != listingWithTerm && n.beginTerm(ctx) == nil {
			listingWithTerm = listing
		}
		marks, hasEveryGateway := n.listMarks()
		isComplete := hasEveryGateway || time.Now().After(waitEnd)
		if listingWithTerm != 0 && n.compareMarks(ctx, marks...) == nil && listing == listingWithTerm && isComplete {
			n.recordListing()
			n.mirror.ReleaseListing(listing)
			n.publishHistoryMark()
		}
		interval := verdictInterval
		if n.mirror.GetHeldListing() != 0 {
			interval = heldCheckInterval
		}
		n.marks.changed.WaitUntil(ctx, time.Now().Add(interval))
	}
}

func (n *node) beginTerm(ctx context.Context) error {
	return n.mirror.Catalog.WriteDespiteHold(ctx, func(transaction *directory.Transaction) error {
		transaction.BeginTerm(time.Now(), n.isStoreUnchecked(transaction.State))
		return nil
	})
}

// listMarks also reports whether every gateway node with a live incarnation in the store has called.
func (n *node) listMarks() (marks []*ovgatev1.Signed, hasEveryGateway bool) {
	n.marks.mutex.Lock()
	byGateway, own := maps.Clone(n.marks.byGateway), n.marks.own
	n.marks.mutex.Unlock()
	hasEveryGateway = true
	n.mirror.Read(func(state *directory.State) {
		for _, gateway := range state.Gateways {
			if _, hasCalled := byGateway[gateway.Registration.Name]; !hasCalled && gateway.Verdict == nil {
				hasEveryGateway = false
			}
		}
	})
	return append(slices.Collect(maps.Values(byGateway)), own), hasEveryGateway
}

// publishHistoryMark gives the subscribers the mark of the last catalog write, unless the listing has yet to be compared with the previous mark.
func (n *node) publishHistoryMark() {
	n.marks.mutex.Lock()
	defer n.marks.mutex.Unlock()
	var mark *ovgatev1.HistoryMark
	if n.mirror.Read(func(state *directory.State) { mark = state.GetHistoryMark() }); mark == nil || n.mirror.GetHeldListing() != 0 {
		return
	}
	signed, err := n.credentials.Sign(mark)
	if err != nil {
		n.logger.Error("history mark not signed", "error", err)
		return
	}
	n.marks.own = signed
	n.hub.PublishHistoryMark(signed, mark)
}

// containsPositions is feed.Hub.ContainsPositions.
func (n *node) containsPositions(positions []*ovgatev1.StorePosition) (isContained bool) {
	n.mirror.Read(func(state *directory.State) { isContained = state.ContainsPositions(positions) })
	return isContained
}
