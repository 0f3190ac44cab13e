package conntrack

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/ovgate/ovgate/internal/model"
)

// A record may name a gateway that has transferred the session. So before a reset, the agent asks each gateway
// that could have adopted it. The holder answers with a claim, the others with a denial, and silence decides nothing.

// AdoptionEvidence is what the owner of a Table knows about the gateways that adopt sessions. Its lists
// are sorted, have no incarnation with a verdict, and are not modified afterwards.
type AdoptionEvidence interface {
	// ListAdopters returns the gateways that can adopt sessions.
	ListAdopters() []model.IncarnationID
	// ListClaimants returns the gateways that have a claim on key in this agent's PendingClaims.
	ListClaimants(key Key) []model.IncarnationID
	// ListPossibleHolders returns the gateways that have sent this agent any claim with address,
	// and the adopters that may have a session with address from the dead gateway previous.
	ListPossibleHolders(address [4]byte, previous model.IncarnationID) []model.IncarnationID
	// HasCurrentFeed reports whether an empty result of ListAdopters shows that there is none.
	HasCurrentFeed() bool
}

// inquiryKind says what it means if every asked gateway denies.
type inquiryKind uint8

const (
	// kindReminder decides nothing. It asks for the claim that a packet has lacked.
	kindReminder inquiryKind = 1 + iota
	// kindHolder asks the live holder of a verified fence. Its denial makes the fence unverified.
	kindHolder
	// kindVerdict follows a verdict on the record's gateway. The denials permit the reset.
	kindVerdict
	// kindUnverified asks about an unverified fence. The denials remove it.
	kindUnverified
)

// inquiry is zero until its first query.
type inquiry struct {
	kind inquiryKind
	// awaited holds the elements of asked that have not denied a query since firstRound.
	asked, awaited []model.IncarnationID
	firstRound     uint64
}

// Query asks Gateway whether it holds Connections.
type Query struct {
	Gateway     model.IncarnationID
	Round       uint64
	Connections []Key
}

func (table *Table) openInquiry(key Key) {
	if _, found := table.inquiries[key]; found {
		return
	}
	if table.inquiries == nil {
		table.inquiries = map[Key]inquiry{}
	}
	table.inquiries[key], table.hasNewInquiry = inquiry{}, true
}

// HasNewInquiry reports whether ListQueries has a query that it has not returned before.
func (table *Table) HasNewInquiry() bool { return table.hasNewInquiry }

// planInquiry returns the inquiry that the present record of key needs.
func (table *Table) planInquiry(key Key, evidence Evidence) (kind inquiryKind, asked []model.IncarnationID) {
	present, isFenced := table.fences[key]
	value, isTracked := table.entries[key]
	switch {
	case isFenced && !present.isVerified && evidence.HasVerdict(present.holder):
		return kindUnverified, evidence.ListPossibleHolders(key.Gateway, present.holder)
	case isFenced && !present.isVerified:
		return kindUnverified, evidence.ListAdopters()
	case isFenced && !evidence.HasVerdict(present.holder):
		return kindHolder, []model.IncarnationID{present.holder}
	case !isTracked || !value.isOrphan() && !evidence.HasVerdict(value.incarnation):
		return kindReminder, evidence.ListAdopters()
	case isFenced || value.hasFullHistory:
		// The record lacks no grant, but a successor may be waiting for the VM's resume.
		return kindVerdict, evidence.ListClaimants(key)
	}
	return kindVerdict, evidence.ListPossibleHolders(key.Gateway, value.incarnation)
}

// isOrphan reports whether the entry's fence was denied, so that it names no gateway.
func (value entry) isOrphan() bool { return value.incarnation == 0 }

// isCurrent reports whether the denials still count. A gateway may transfer the session to one that has denied it, and then die.
func (open inquiry) isCurrent(kind inquiryKind, asked []model.IncarnationID) bool {
	return open.kind == kind && slices.Equal(open.asked, asked)
}

// mayReset reports whether no gateway can hold a connection whose record names a dead one. Otherwise it opens an inquiry.
func (table *Table) mayReset(key Key, evidence Evidence) bool {
	if table.entries[key].isDenied {
		return true
	}
	if _, asked := table.planInquiry(key, evidence); len(asked) == 0 {
		return true
	}
	table.openInquiry(key)
	return false
}

// concludeInquiries applies the inquiries that every asked gateway has denied, and opens one for each unverified fence.
func (table *Table) concludeInquiries(evidence Evidence) {
	for key, open := range table.inquiries {
		kind, asked := table.planInquiry(key, evidence)
		isDenied := open.isCurrent(kind, asked) && len(open.awaited) == 0
		if !isDenied || table.expectsReplay(key) || kind == kindUnverified && len(asked) == 0 && !evidence.HasCurrentFeed() {
			continue
		}
		delete(table.inquiries, key)
		switch value, isTracked := table.entries[key]; kind {
		case kindHolder:
			present := table.fences[key]
			present.isVerified = false
			table.fences[key] = present
		case kindVerdict:
			value.isDenied = true
			table.entries[key] = value
		case kindUnverified:
			if delete(table.fences, key); isTracked {
				table.entries[key] = entry{flags: value.flags&flagsClosed | flagUnverified, idleCount: idleSweepCount, isDenied: true}
			}
		}
	}
	for key, present := range table.fences {
		if !present.isVerified {
			table.openInquiry(key)
		}
	}
	if len(table.inquiries) == 0 {
		table.inquiries = nil
	}
}

// ListQueries returns the queries of the new inquiries, and with isRepetition those of all. The owner calls it with
// isRepetition after ListResets, and without when HasNewInquiry. isOpen asks for a call of ListResets after ResetInterval.
func (table *Table) ListQueries(evidence Evidence, isRepetition bool) (queries []Query, isOpen bool) {
	if table.hasNewInquiry = false; len(table.inquiries) == 0 {
		return nil, false
	}
	table.queryRound++
	byGateway := map[model.IncarnationID][]Key{}
	for key, open := range table.inquiries {
		if !isRepetition && open.kind != 0 {
			continue
		}
		if kind, asked := table.planInquiry(key, evidence); !open.isCurrent(kind, asked) {
			open = inquiry{kind: kind, asked: asked, awaited: slices.Clone(asked), firstRound: table.queryRound}
			table.inquiries[key] = open
		}
		for _, gateway := range open.awaited {
			byGateway[gateway] = append(byGateway[gateway], key)
		}
	}
	for _, gateway := range slices.Sorted(maps.Keys(byGateway)) {
		slices.SortFunc(byGateway[gateway], compareKeys)
		queries = append(queries, Query{Gateway: gateway, Round: table.queryRound, Connections: byGateway[gateway]})
	}
	return queries, true
}

func compareKeys(left, right Key) int {
	return cmp.Or(cmp.Compare(binary.BigEndian.Uint32(left.Gateway[:]), binary.BigEndian.Uint32(right.Gateway[:])),
		cmp.Compare(left.GatewayPort, right.GatewayPort), cmp.Compare(left.GuestPort, right.GuestPort))
}

// ApplyDenial takes the part of a Query that its gateway has denied. It reports whether that was the
// last answer that any inquiry awaited, so that ListResets is due.
func (table *Table) ApplyDenial(denial Query) (isLast bool) {
	for _, key := range denial.Connections {
		open := table.inquiries[key]
		if index := slices.Index(open.awaited, denial.Gateway); index >= 0 && denial.Round >= open.firstRound {
			open.awaited = slices.Delete(open.awaited, index, index+1)
			table.inquiries[key] = open
			isLast = isLast || len(open.awaited) == 0
		}
	}
	if !isLast {
		return false
	}
	for _, open := range table.inquiries {
		if len(open.awaited) > 0 {
			return false
		}
	}
	return true
}
